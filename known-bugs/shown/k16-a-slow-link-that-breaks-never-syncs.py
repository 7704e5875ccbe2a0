#!/usr/bin/env python3
"""K16, the rest. A tablet with one small edit syncs over a round trip of 4.4 s, and its link breaks every 10 s.
The sync must end within 150 s, with "current as of". Control: the link does not break."""
from relays import *

with Rig() as rig:
    ada = rig.device("ada")
    links = SlowLinks(ada, round_trip=4.4)
    ada.put("survey", {"hull": "CRACKED"})
    sync = ada.start("sync", "--json", "--timeout", 150)
    while not until(lambda: sync.poll() is not None, 10):
        if not CONTROL:
            links.cut()
    result = json.loads(sync.stdout.read())
    status = ada("doc", "status", rig.space, "survey").stdout.strip()
    verdict(result.get("current_as_of"), f"current as of {result.get('current_as_of')}; the edit is {status}; {result['problems'][:2]}")
