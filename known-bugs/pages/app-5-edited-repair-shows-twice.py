"""Ada erases a sentence by mistake, and syncs. She undoes that, and corrects 12 mm to 9 mm in it. Meanwhile Bo goes back to the
version that had it. After they sync, the sentence must show once, or be a conflict. --control: Bo does nothing."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    version = ada.put("r", {"notes": "Bow sound. Plate is 12 mm thick. Aft fine."})
    ada.edit("r", splice(11, delete=22))
    meet(tablets)
    undo(ada, "r")
    ada.edit("r", splice(20, "9", 2))
    need("Plate is 9 mm thick." in ada.get("r")["value"]["notes"], "Ada's edit does not show")
    if not CONTROL:
        go_back(bo, "r", version)
    meet(tablets)
    view = cy.get("r")
    verdict(view["value"]["notes"].count("Plate is") == 1 or bool(view["conflicts"]), f"{view['value']}, conflicts {view['conflicts']}")
