"""pilot-4: chart-2 is left where the second cluster is empty, and the first host has gone. The two notices tie.

By their ids, either the deputy goes back to B in silence, or all go to C and nobody owes B the notice.
Control: the deputy has heard of the first move.
"""
from rig import CONTROL, Rig, hand, said, verdict
from pilotlib import empty_cluster, save, with_recovery

with Rig() as rig:
    tablet, deputy = rig.device("tablet"), rig.deputy("deputy")
    b, c = empty_cluster(rig, "b", 10), empty_cluster(rig, "third", 20)
    rig.operate("down")

    def move_to(folder, by):
        done = with_recovery(rig, by, "org", "move", folder / "cluster.json", "--former-is-gone", allow=(0, 1))
        if done.returncode:
            verdict(True, f"the move was refused: {said(done)}")
        by.sync()

    move_to(b, rig.admin)
    for hearer in [tablet, deputy] if CONTROL else [tablet]:
        hand(rig.admin, hearer)
        hearer.sync()
    move_to(c, deputy)
    hand(deputy, rig.admin)
    hand(rig.admin, deputy)
    for device in rig.admin, deputy, rig.admin:
        device.sync()

    save(tablet, "survey")
    rig.operate("down", folder=b)
    synced, shown = deputy.try_sync(30), deputy.shows("survey")
    if synced.returncode:
        verdict(False, f"the deputy moved to C, and is at B again: {said(synced)[:120]}")
    verdict(bool(shown), f"the tablet's report is saved. The deputy shows {shown or 'no such report'}: {said(synced)} {said(deputy('status'))}")
