#!/usr/bin/env python3
"""K16's link: a round trip of 4.4 s, which breaks every 10 s. One node of three hangs, and a tablet has one small report to send and one to fetch.
The report must be saved within 150 s.

--control leaves the node running.
"""
from relays import *

with Rig() as rig:
    tablet = rig.device("tablet")
    tablet.sync()
    links = SlowLinks(tablet, round_trip=4.4)
    tablet.put("survey", {"hull": "cracked"})
    rig.admin.put("orders", {"hull": "do not sail"})
    rig.admin.sync()
    if not CONTROL:
        rig.signal(2, signal.SIGSTOP)
    sync = tablet.start("sync", "--json", "--timeout", 150)
    while not until(lambda: sync.poll() is not None, 10, 0.1):
        links.cut()
    result = json.loads(sync.stdout.read())
    unsaved = json.loads(tablet("status", "--json").stdout)["unacked_changes"]
    rig.admin.sync()
    arrived = "cracked" in rig.admin.shows("survey")
    rig.signal(2, signal.SIGCONT)
    verdict(unsaved == 0, f"{unsaved} changes are unsaved; the office {'has' if arrived else 'lacks'} the report; {result['problems'][:1]}")
