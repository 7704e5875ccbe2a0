"""tiller-2. A cluster was restored under 0.4.0, and a tablet has synced since. All are upgraded, and the tablet is revoked with
--erase before its next sync. It must erase its space.

Control: the cluster was never restored.
"""
from rig import CONTROL, Rig, need, settle, until, verdict
from rig.releases import released, upgrade

with Rig(cli=released("0.4.0")) as rig:
    tablet = rig.device("tablet")
    tablet.put("survey", {"hull": "pitted"})
    tablet.sync()
    if not CONTROL:
        rig.back_up()
        rig.restore_cluster()
    settle(tablet, rig.admin)
    need(until(lambda: not any(rig.cluster.glob("node-*/unproven")), 90, 1), "the restore did not finish")
    upgrade(rig, rig.admin, tablet)
    verdict(*tablet.obeys_erase("survey"))
