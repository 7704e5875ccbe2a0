"""A revocation that never took effect leaves a Witness behind, which hides the work saved since once the tablet is really revoked.

Control: the shipmate never gets the void revocation.
"""
from crew import *

with Rig() as rig:
    admin, anna, mate = rig.admin, rig.device("anna"), rig.device("mate", "reader")
    thief = rig.device("thief")
    admin("org", "promote", "thief")
    admin.sync()
    for d in thief, anna, mate:
        d.sync()
    admin("org", "revoke", "thief")
    admin.sync()
    anna.put("note", {"n": 1})
    hand(anna, thief)
    thief("org", "revoke", "anna", "--offline")
    if not CONTROL:
        print("mate reads:", said(hand(thief, mate, allow=ANY)))
    print("mate syncs:", said(mate.sync()))
    anna.put("report", {"hull": "cracked"})
    anna.sync()
    admin.sync()
    mate.sync()
    need("cracked" in admin.shows("report") and "cracked" in mate.shows("report"), "the saved report does not show")
    print(said(admin("org", "revoke", "anna", "--offline")))
    first = look(admin, "report")
    print("admin, after the revocation:", first)
    print(said(admin("space", "remove", rig.space, "anna", "--offline", allow=ANY)))
    print(said(admin.sync()))
    print(said(mate.sync()))
    admin.sync()
    last = [look(d, "report") for d in (admin, mate)]
    verdict(all("cracked" in x for x in [first, *last]), f"the saved report, after all have synced: {last}")
