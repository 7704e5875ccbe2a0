"""K8, the rest: all nodes' folders are lost, and the operator names an administrator who has not heard of a revocation that was
saved since the backups. The revoked tablet must not be served.

Control: that administrator has heard.
"""
from crew import *

with Rig() as rig:
    admin, thief, deputy = rig.admin, rig.device("thief"), promoted(rig, "deputy")
    back_up(rig)
    admin("org", "revoke", "thief")
    admin.sync()
    if CONTROL:
        deputy.sync()
    restore_all_folders(rig, deputy)
    deputy.sync()

    answer = said(thief.try_sync(40))
    verdict("was revoked" in answer, f"the revoked tablet's sync says: {answer}")
