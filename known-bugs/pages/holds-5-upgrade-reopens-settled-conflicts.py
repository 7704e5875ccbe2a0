"""holds-5. All run 0.2.0. Ada's held edits are admitted. Bo, who sees them, settles the conflict in one report, corrects a second and deletes a third.
The upgrade must not raise conflicts in them. Control: the devices stay on 0.2.0."""
from served import *

set_to = lambda path, value: [{"op": "add", "path": path, "value": value}]
NAMES = ("settled", "corrected", "deleted")
with Rig(cli=released("f9c3d0b0")) as rig:
    admin, ada, bo = rig.admin, rig.device("ada"), rig.device("bo")
    conflicts = lambda name: json.loads(bo("doc", "conflicts", rig.space, name, "--json").stdout)
    admin("import", rig.space, "-", stdin="".join(json.dumps({"name": name, "value": {"mm": 12}}) + "\n" for name in NAMES))
    admin.sync()
    ada.sync()
    for name in NAMES:
        ada.edit(name, set_to("/mm", 99))
    admin.edit("settled", set_to("/mm", 11))
    admin("space", "remove", rig.space, "ada")
    admin.sync()
    ada.sync()
    admin.sync()
    admin("space", "admit", rig.space, "--all")
    admin.sync()
    bo.sync()
    need(bo.get("corrected") == {"mm": 99}, "the edit was not admitted")
    found = conflicts("settled")[0]
    bo("doc", "resolve", rig.space, "settled", found["id"], [each["value"] for each in found["values"]].index(11))
    bo.edit("corrected", set_to("/mm", 9))
    bo("doc", "delete", rig.space, "deleted")
    bo.sync()
    if not CONTROL:
        bo.cli = CLI
    raised = {name: [each.get("value") for conflict in conflicts(name) for each in conflict["values"]] for name in NAMES}
    verdict(not any(raised.values()), f"the conflicts offer {raised}")
