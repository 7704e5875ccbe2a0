"""Under 0.4.0 a dead node was declared lost, at no risk, and a tablet has synced since. All are upgraded.

The tablet is revoked with --erase before its next sync, and must erase its space. In the control no node was lost.
"""
from chandlerlib import *

with Ops(nodes=4, cli=old()) as rig:
    admin, tablet = rig.admin, rig.device("tablet")
    tablet.put("survey", {"hull": "pitted"})
    tablet.sync()
    if not CONTROL:
        rig.kill(3)
        time.sleep(5)
        rig.op("lost", "--node", 3)
        rig.op("wait", "--timeout", 240)
    settle(tablet, admin)

    rig.cli = admin.cli = tablet.cli = under_test()
    for n in range(4 if CONTROL else 3):
        rig.op("stop", "--node", n)
        rig.start(n)
        time.sleep(4)
    admin("org", "revoke", "tablet", "--erase")
    admin.sync()
    for _ in range(3):
        time.sleep(5)
        last = tablet.try_sync()
    kept = "pitted" in tablet.shows("survey")
    verdict(not kept, ("the tablet still shows the report; " if kept else "erased; ") + said(last))
