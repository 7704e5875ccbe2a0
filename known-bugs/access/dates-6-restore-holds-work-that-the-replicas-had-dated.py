"""README, thieves-4: after a restore, a revoked tablet's saved work stays if a writer had it at a complete sync.

Here one complete sync brought the writer both the report and the revocation, and the replicas told it that the report came in time.
Control: the writer also syncs between the two.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    anna, mate = crew(rig, anna="writer", mate="writer")
    back_up(rig)
    anna.put("report", {"hull": "cracked"})
    anna.sync()
    if CONTROL:
        mate.sync()
    admin("org", "revoke", "anna", "--offline")
    courier(admin)
    mate.sync(), mate.sync()
    need(look(mate, "report") == '{"hull":"cracked"}', "the mate does not plainly show the saved report")
    restore(rig)
    settle(mate, admin), admin.sync()
    verdict("cracked" in mate.shows("report"), f"the saved report, on the mate's tablet: {look(mate, 'report')}")
