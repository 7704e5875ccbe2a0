"""A report is edited while Ada's work on it is held. Bo and the admin write one word to its notes while apart, which is no conflict.
Bo, who has both, types on. That must be no conflict either. --control: Ada is not removed, so nothing is held."""
from served import *

set_to = lambda path, value: [{"op": "add", "path": path, "value": value}]
with Rig() as rig:
    admin, ada, bo = rig.admin, rig.device("ada"), rig.device("bo")
    admin.put("r", {"mm": 12})
    settle(admin, ada, bo)
    ada.edit("r", set_to("/mm", 99))
    if not CONTROL:
        admin("space", "remove", rig.space, "ada")
    ada.sync()
    bo.sync()
    bo.edit("r", set_to("/port", "Oslo"))
    settle(bo, admin)
    for device in admin, bo:
        device.edit("r", set_to("/notes", "dent"))
    settle(admin, bo)
    conflicts = lambda: json.loads(bo("doc", "conflicts", rig.space, "r", "--json").stdout)
    need(not conflicts(), "the equal writes are a conflict already")
    bo.edit("r", [splice(4, "ed")])
    offered = [each.get("value") for conflict in conflicts() for each in conflict["values"]]
    verdict(not offered, f"the conflicts offer {offered}")
