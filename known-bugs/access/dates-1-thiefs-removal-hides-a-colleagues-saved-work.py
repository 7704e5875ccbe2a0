"""docs/revocation.md: a revoked device's late records change nothing that a member who has heard shows.

Control: the thief removes nobody.
"""
from crew import *

WHOLE = ("--space", "aurora")

with Rig() as rig:
    admin = rig.admin
    thief, anna, mate, cook, purser = crew(rig, thief="admin", anna="writer", mate="writer", cook="reader", purser="reader")
    admin("org", "revoke", "thief", "--offline")
    courier(admin)
    mate.sync()  # It has heard, and sails.
    anna.put("report", {"hull": "cracked"})
    anna.sync()
    hand(anna, mate, *WHOLE)
    need("cracked" in mate.shows("report"), "the mate lacks the saved report")
    if not CONTROL:
        thief("space", "remove", rig.space, "anna", "--offline")
    hand(thief, cook, allow=ANY)
    hand(cook, mate, allow=ANY)
    print("after the thief's record:", look(mate, "report"))
    anna.put("second", {"mast": "bent"})
    hand(anna, purser, *WHOLE)
    hand(purser, mate, allow=ANY)
    at_sea = look(mate, "report")
    print("in port:", said(mate.try_sync(30)), look(mate, "report"))
    verdict("cracked" in at_sea, f"anna's saved report on the mate's tablet, after her next edit came aboard: {at_sea}")
