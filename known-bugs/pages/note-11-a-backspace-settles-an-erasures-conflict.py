"""Bo corrects 120 to 12 while Ada overwrites the notes, and a conflict offers both. Ada, who has that conflict, erases a character
of her own text. Bo's version must still be offered. --control: she only types."""
from served import *

with Rig() as rig:
    ada, bo = rig.device("ada"), rig.device("bo")
    ada.put("r", {"notes": "Crack 120 mm"})
    settle(ada, bo)
    ada.edit("r", [{"op": "add", "path": "/notes", "value": "Renewed."}])
    bo.edit("r", [splice(8, delete=1)])
    settle(ada, bo)
    is_offered = lambda: "Crack 12 mm" in ada("doc", "conflicts", rig.space, "r", "--json").stdout
    need(is_offered(), "the erasure is not offered at first")
    ada.edit("r", [splice(8, "!") if CONTROL else splice(7, delete=1)])
    verdict(is_offered(), f"Bo's version is offered: {is_offered()}")
