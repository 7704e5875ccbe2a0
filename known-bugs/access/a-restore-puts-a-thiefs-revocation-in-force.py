"""K9. After an administrator's revocation was saved, the host goes back to its backups, and takes that thief's revocation of
a member. A device that gets both entries at once must keep the member.

Control: the host restores nothing.
"""
from rig import CONTROL, Rig, need, verdict

with Rig() as rig:
    admin, thief = rig.admin, rig.deputy("office", in_space=False)
    away, _ = rig.crew(away="writer", victim="writer")
    thief.sync()
    rig.back_up()
    admin("org", "revoke", "office")
    admin.sync()
    thief("org", "revoke", "victim", "--offline")
    if not CONTROL:
        rig.restore_cluster(thief.id())
    need((thief.try_sync(60).returncode == 0) != CONTROL, "the thief's sync did not end as the host meant")
    admin.sync()
    away.sync()
    need("victim" in admin.roles(), "the device that had heard of the theft dropped the member")
    verdict("victim" in away.roles(), f"members: {away.roles()}")
