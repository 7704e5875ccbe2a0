"""chandler-4. Under 0.4.0 a dead node was declared lost, at no risk, and a tablet has synced since. All are upgraded, and the
tablet is revoked with --erase before its next sync. It must erase its space.

Control: no node was lost.
"""
import time

from rig import CONTROL, Rig, settle, verdict
from rig.releases import released, upgrade

with Rig(nodes=4, cli=released("0.4.0")) as rig:
    tablet = rig.device("tablet")
    tablet.put("survey", {"hull": "pitted"})
    tablet.sync()
    if not CONTROL:
        rig.kill(3)
        time.sleep(5)
        rig.operate("lost", "--node", 3)
        rig.operate("wait", "--timeout", 240)
    settle(tablet, rig.admin)
    upgrade(rig, rig.admin, tablet, nodes=range(4 if CONTROL else 3))
    verdict(*tablet.obeys_erase("survey"))
