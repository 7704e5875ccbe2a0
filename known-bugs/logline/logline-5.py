"""An approver has two appointments. Her seal cites one. When that one falls, her saved sign-off is void, though she never lost the right.

In the control only head office appoints her.
"""
import sys
sys.dont_write_bytecode = True
from loglib import *

with Rig() as rig:
    mate, master, rita = rig.device("mate", "admin"), rig.device("master", "admin"), rig.device("rita")
    # Head office is an admin by the master's word, so its appointment rests on more admins than the mate's.
    office = rig.device("office")
    settle(rig.admin, master)
    master("space", "add", rig.space, "office", "--role", "admin")
    settle(master, office)
    office.put("hull", {"verdict": "sound"})
    for each in office, mate, master:
        each.sync()

    if not CONTROL:
        mate("approver", "add", rig.space, "rita")
    mate.sync()  # Head office has not heard, so it records an appointment of its own.
    office("approver", "add", rig.space, "rita")
    office.sync(), rita.sync()
    sign(rita, "hull")
    rita.sync(), office.sync()
    need(review(office, "hull")["state"] == "signed" and status(office, "hull") == "saved", "it should be signed and saved")
    master("space", "remove", rig.space, "mate", "--offline")  # At sea.
    settle(master, office)

    issued = office("doc", "issue", rig.space, "hull", allow=ANY)
    state = review(office, "hull")["state"]
    print("Approvers:", office("approver", "list", rig.space).stdout.split(), "Notices:", json.loads(office("status", "--json").stdout).get("notices"))
    verdict(state == "signed", f"a saved sign-off by head office's own appointee is '{state}', and 'doc issue' exits with {issued.returncode}")
