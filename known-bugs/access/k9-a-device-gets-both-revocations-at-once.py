"""K9, the rest: after an administrator's revocation was saved, the host goes back to its backups, and takes that thief's revocation
of a member. A device that gets both entries at once must keep the member.

Control: the host restores nothing.
"""
from crew import *

with Rig() as rig:
    admin, thief = rig.admin, outsider(rig)
    away, _ = crew(rig, away="writer", victim="writer")
    thief.sync()
    back_up(rig)
    admin("org", "revoke", "office")
    admin.sync()
    thief("org", "revoke", "victim", "--offline")
    if not CONTROL:
        restore_all_folders(rig, thief)
    need((thief.try_sync(60).returncode == 0) != CONTROL, "the thief's sync did not end as the host meant")
    admin.sync()
    away.sync()
    need("victim" in roles(admin), "the device that had heard of the theft dropped the member")
    verdict("victim" in roles(away), f"members: {roles(away)}")
