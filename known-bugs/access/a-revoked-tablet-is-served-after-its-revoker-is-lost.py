"""keys-1. All nodes' folders are lost with the administrator's tablet, which is then revoked. Only a plain member knows of the
revocation that it had saved since the backups. That member's sync must shut the thief out again.

Control: the member syncs before the lost administrator is revoked.
"""
from rig import CONTROL, Rig, said, verdict

with Rig() as rig:
    admin, thief, mate = rig.admin, rig.device("thief"), rig.device("mate")
    recovery_id = rig.recovery_device().id()
    rig.back_up()
    admin("org", "revoke", "thief")
    admin.sync()
    mate.sync()
    rig.restore_cluster(recovery_id)
    safe = rig.recovery_device()
    if CONTROL:
        mate.sync()
    safe("org", "revoke", "admin")
    for device in safe, mate, safe:
        device.sync()
    answer = said(thief.try_sync(40))
    verdict("was revoked" in answer, f"the revoked tablet's sync says: {answer}")
