"""After a restore, a revoked tablet's saved work stays once a writer has said that it was saved. Also if that writer is then made a reader.

Control: the writer keeps its role.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    anna, mate, cook = crew(rig, anna="writer", mate="writer", cook="reader")
    back_up(rig)
    anna.put("report", {"hull": "cracked"})
    anna.sync(), mate.sync()
    admin("org", "revoke", "anna", "--offline")
    courier(admin)
    restore(rig)
    mate.sync(), cook.sync()
    print("before:", look(mate, "report"), "|", look(cook, "report"))
    need("cracked" in cook.shows("report"), "the report is not shown after the restore")
    if not CONTROL:
        admin("space", "add", rig.space, "mate", "--role", "reader")
    for device in (admin, mate, cook, admin):
        print(device.name, said(device.try_sync(30)), "|", look(device, "report"), flush=True)
    shown = {d.name: "cracked" in d.shows("report") for d in (admin, mate, cook)}
    verdict(all(shown.values()), f"who shows the saved report: {shown}; {held(admin)}")
