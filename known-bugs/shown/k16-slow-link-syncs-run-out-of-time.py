#!/usr/bin/env python3
"""K16. A tablet syncs several times over a round trip of 4.4 s while a shipmate writes, and its late rounds use up its
allowance of leases. A sync takes about 22 s, and each must end by itself within 40 s, with "current as of". To save time,
copies of the tablet's folder start their syncs 4 s apart. Control: the shipmate does not write.
Needs relays.py and openbugs.py."""
from relays import *

with Rig() as rig:
    ada = rig.device("ada")
    shipmate = App(rig.admin)
    shipmate("PUT", "online", {"online": True})
    for relay in behind_relays(ada):
        relay.delay = 2.2
    copies, syncs = [Device(rig, f"ada-{n}") for n in range(9)], []
    for copy in copies:
        shutil.copytree(ada.home, copy.home)
    start, ended, late = time.monotonic(), [], None
    while late is None and (copies or len(ended) < len(syncs)):
        if copies and time.monotonic() > start + 4 * len(syncs):
            syncs.append(copies.pop().start("sync", "--json", "--timeout", 40))
        if not CONTROL:
            shipmate("PUT", shipmate.doc(name="log"), {"at": time.time()})
        time.sleep(0.3)
        for sync in [sync for sync in syncs if sync.poll() is not None and sync not in ended]:
            ended.append(sync)
            result = json.loads(sync.stdout.read())
            if not result.get("current_as_of") or "ran out of time" in str(result["problems"]):
                late = result["problems"]
    verdict(late is None, f"{len(ended)} syncs have ended" + ("" if late is None else f", one of them with {late}"))
