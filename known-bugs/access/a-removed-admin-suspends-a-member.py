"""K10. An admin that has been removed must not be able to put a member out, even once.

Control: it syncs without removing anyone.
"""
from rig import ANY, CONTROL, Rig, said, verdict

with Rig() as rig:
    former, victim = rig.device("former", "admin"), rig.device("victim")
    former.sync()
    rig.admin("space", "remove", rig.space, "former")
    rig.admin.sync()
    if not CONTROL:
        former("space", "remove", rig.space, "victim", "--offline")
    for device in former, rig.admin, victim:
        device.try_sync(30)
    wrote = victim.put("report", {}, allow=ANY)
    verdict(wrote.returncode == 0, f"the member's edit: {said(wrote) or 'accepted'}")
