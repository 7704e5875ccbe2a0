"""After a restore, the saved work of a writer in good standing stays, although the admin who had made it a writer is revoked. Two writers know it all to have been saved.

Control: no restore.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    chief, mate, carl = crew(rig, chief="admin", mate="writer", carl="reader")
    back_up(rig)
    chief("space", "add", rig.space, "carl", "--role", "writer")
    settle(chief, carl)
    carl.put("report", {"hull": "cracked"})
    settle(carl, mate)
    need("cracked" in mate.shows("report"), "the mate lacks the saved report")
    admin("org", "revoke", "chief", "--offline")
    courier(admin)
    mate.sync(), carl.sync()
    if not CONTROL:
        restore(rig)
    for device in (mate, carl, admin, mate, carl, admin):
        print(device.name, "syncs:", said(device.try_sync(30)), "| shows:", look(device, "report"), flush=True)
    print(roles(admin), held(admin))
    shown = {d.name: "cracked" in d.shows("report") for d in (admin, mate, carl)}
    verdict(all(shown.values()), f"who shows carl's saved report: {shown}")
