"""docs/access.md: if a removal has left out saved work that a restore had lost, and a writer knew it to be saved, the next sync of an admin admits it.

Control: the tablet is only revoked, and not demoted first.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    anna, mate = crew(rig, anna="writer", mate="writer")
    back_up(rig)
    anna.put("report", {"hull": "cracked"})
    anna.sync(), mate.sync()
    need("cracked" in mate.shows("report"), "the mate lacks the saved report")
    restore(rig)
    if not CONTROL:
        admin("space", "add", rig.space, "anna", "--role", "reader")
    admin("org", "revoke", "anna", "--offline")
    settle(admin, mate), settle(admin, mate)
    verdict("cracked" in mate.shows("report") and "cracked" in admin.shows("report"), f"the saved report, on the mate's tablet: {look(mate, 'report')}")
