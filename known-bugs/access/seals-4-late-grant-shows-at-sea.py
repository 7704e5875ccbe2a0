"""A revoked admin's late grant must change nothing that a member who has heard shows.

The thief makes a reader a writer, and that device's edit reaches the member at sea. Control: the member syncs in port before it reads.
"""
from crew import *

with Rig() as rig:
    admin, thief, guest, mate = rig.admin, rig.device("thief", "admin"), rig.device("guest", "reader"), rig.device("mate")
    office = outsider(rig)
    mate.put("report", {"hull": "cracked"})
    settle(mate, guest, thief)
    office("org", "revoke", "thief")
    office.sync()
    mate.sync()
    thief("space", "add", rig.space, "guest", "--role", "writer")
    hand(thief, guest)
    guest.put("report", {"hull": "forged"})
    hand(guest, mate, allow=ANY)
    if CONTROL:
        mate.sync()
    shown = look(mate, "report")
    verdict("forged" not in shown, f"a member who has heard of the revocation shows {shown}; its notices: {notices(mate)}")
