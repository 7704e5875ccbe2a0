"""merge-5. Two people change one word apart, and one then edits that word 70 times. The blend must keep its conflict. Control: 4 times."""
from known import *

with Rig() as rig:
    ada, bo = rig.admin, rig.device("bo")
    ada.put("survey", {"notes": ""})
    ada.edit("survey", splice("/notes", 0, "Thickness 25 mm."))
    settle(ada, bo)
    ada.edit("survey", splice("/notes", 10, "14", delete=2))
    bo.edit("survey", splice("/notes", 10, "9", delete=2))
    settle(ada, bo)
    need(conflicts(ada, "survey"), "there is no conflict")
    ada.edit("survey", *[splice("/notes", 13, "0")] * (4 if CONTROL else 70))
    notes, open_ones = ada.get("survey")["notes"], conflicts(ada, "survey")
    verdict(bool(open_ones), f"the notes read {notes!r}, with {len(open_ones)} conflicts")
