"""purser-2. Head office appoints Rita an approver. A mate makes her an admin. She signs a report, and it is saved. Then the
mate's removal arrives from sea. She was an approver throughout, so the sign-off must still count.

Control: the mate appoints her an approver instead.
"""
from rig import CONTROL, Rig, need, settle, verdict

with Rig() as rig:
    office = rig.admin
    office.put("survey", {"hull": "sound"})
    mate, master, rita = rig.crew(mate="admin", master="admin", rita="writer")

    def state():
        return office.ask("doc", "review", rig.space, "survey")["state"]

    office("approver", "add", rig.space, "rita")
    settle(office, mate, master)
    if CONTROL:
        mate("approver", "add", rig.space, "rita")
    else:
        mate("space", "add", rig.space, "rita", "--role", "admin")
    settle(mate, rita)
    rita.doc("sign", "survey", rita.ask("doc", "review", rig.space, "survey")["version"], "--reason", "checked")
    settle(rita, office)
    need(state() == "signed", "it is not signed")
    master("space", "remove", rig.space, "mate", "--offline")
    settle(master, office, rita)
    verdict(state() == "signed", f"the report that Rita signed is {state()!r}")
