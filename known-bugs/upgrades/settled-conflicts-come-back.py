"""holds-5. All run 0.2.0. Ada's held edits are admitted. Bo, who sees them, settles the conflict in one report, corrects a
second and deletes a third. His upgrade must not raise conflicts in them.

Control: he stays on 0.2.0.
"""
import json

from rig import CONTROL, Rig, need, set_to, settle, verdict
from rig.programs import CLI
from rig.releases import released

NAMES = "settled", "corrected", "deleted"

with Rig(cli=released("0.2.0")) as rig:
    admin, ada, bo = rig.admin, rig.device("ada"), rig.device("bo")

    def conflicts(name):
        return bo.ask("doc", "conflicts", rig.space, name)

    admin("import", rig.space, "-", stdin="".join(json.dumps({"name": name, "value": {"mm": 12}}) + "\n" for name in NAMES))
    admin.sync()
    ada.sync()
    for name in NAMES:
        ada.edit(name, set_to("/mm", 99))
    admin.edit("settled", set_to("/mm", 11))
    admin("space", "remove", rig.space, "ada")
    settle(admin, ada)
    admin("space", "admit", rig.space, "--all")
    admin.sync()
    bo.sync()
    need(bo.get("corrected") == {"mm": 99}, "the edit was not admitted")
    found = conflicts("settled")[0]
    bo.doc("resolve", "settled", found["id"], [each["value"] for each in found["values"]].index(11))
    bo.edit("corrected", set_to("/mm", 9))
    bo.doc("delete", "deleted")
    bo.sync()
    if not CONTROL:
        bo.cli = CLI
    raised = {name: [each.get("value") for conflict in conflicts(name) for each in conflict["values"]] for name in NAMES}
    verdict(not any(raised.values()), f"the conflicts offer {raised}")
