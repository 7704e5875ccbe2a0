"""merge-6. Two people write the same string to one field apart, which is no conflict. One then types in it. Nothing was lost, so there must still be
none. Control: only one of them writes it."""
from known import *

with Rig() as rig:
    ada, bo = rig.admin, rig.device("bo")
    ada.put("survey", {})
    settle(ada, bo)
    for device in (ada,) if CONTROL else (ada, bo):
        device.edit("survey", set_to("/notes", "dent"))
    settle(ada, bo)
    need(not conflicts(ada, "survey"), "equal values are a conflict")
    ada.edit("survey", splice("/notes", 4, "ed"))
    offered = [each["value"] for conflict in conflicts(ada, "survey") for each in conflict["values"]]
    verdict(not offered, f"the notes read {ada.get('survey')['notes']!r}, and a conflict offers {offered}")
