"""K1. An admin removes a stolen tablet at sea, and is revoked before she is in port. The tablet must not read later work.

Control: she is removed from the space instead, so that her removal arrives and suspends the tablet.
"""
from rig import CONTROL, Rig, verdict

with Rig() as rig:
    admin, chief, stolen = rig.admin, rig.device("chief", "admin"), rig.device("stolen")
    chief.sync()
    chief("space", "remove", rig.space, "stolen", "--offline")
    if CONTROL:
        admin("space", "remove", rig.space, "chief")
    else:
        admin("org", "revoke", "chief")
    admin.sync()
    chief.try_sync(30)
    admin.sync()
    admin.put("report", {"note": "written after the removal reached port"})
    admin.sync()
    stolen.try_sync(20)
    seen = stolen.shows("report")
    verdict(not seen, f"members: {admin.roles()}; the stolen tablet shows {seen or 'nothing'}")
