"""K6. What a revoked admin of a space does after the revocation must have no effect on a member who has heard, also before
another admin of it syncs.

Control: the thief hands over its file without removing anyone.
"""
from rig import ANY, CONTROL, Rig, hand, said, settle, verdict

with Rig() as rig:
    admin = rig.admin
    chief, stolen = rig.device("chief", "admin"), rig.device("stolen", "admin")
    mate, victim = rig.device("mate"), rig.device("victim")
    chief.sync()
    chief("space", "remove", rig.space, "admin")
    settle(chief, stolen, mate)
    admin("org", "revoke", "stolen")
    settle(admin, victim)
    if not CONTROL:
        stolen("space", "remove", rig.space, "victim", "--offline")
    hand(stolen, mate, allow=ANY)
    for device in mate, victim:
        device.try_sync(30)
    wrote = victim.put("report", {}, allow=ANY)
    verdict(wrote.returncode == 0, f"the member's edit: {said(wrote) or 'accepted'}")
