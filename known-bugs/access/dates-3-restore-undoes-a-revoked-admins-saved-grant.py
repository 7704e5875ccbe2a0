"""After a restore, a saved grant stays although its author is revoked. A second admin knows it to have been saved, but the revoker is back first.

Control: the second admin is back first.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    chief, deputy, carl = crew(rig, chief="admin", deputy="admin", carl="reader")
    back_up(rig)
    chief("space", "add", rig.space, "carl", "--role", "writer")
    settle(chief, carl), settle(carl, deputy)
    need(roles(deputy)["carl"] == "writer", "the deputy lacks the saved grant")
    restore(rig)
    admin("org", "revoke", "chief", "--offline")
    courier(admin)
    for device in (deputy, admin, carl) if CONTROL else (admin, deputy, carl):
        device.sync()
    settle(deputy, admin)
    verdict(roles(admin)["carl"] == "writer", f"the roles: {roles(admin)}")
