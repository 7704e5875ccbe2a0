"""K8. All nodes' folders are lost, and the operator names an administrator who has not heard of a revocation that was saved
since the backups. The revoked tablet must not be served.

Control: that administrator has heard.
"""
from rig import CONTROL, Rig, said, verdict

with Rig() as rig:
    admin, thief, deputy = rig.admin, rig.device("thief"), rig.deputy("deputy")
    rig.back_up()
    admin("org", "revoke", "thief")
    admin.sync()
    if CONTROL:
        deputy.sync()
    rig.restore_cluster(deputy.id())
    deputy.sync()
    answer = said(thief.try_sync(40))
    verdict("was revoked" in answer, f"the revoked tablet's sync says: {answer}")
