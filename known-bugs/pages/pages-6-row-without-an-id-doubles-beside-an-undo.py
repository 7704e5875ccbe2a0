"""Ada saves another frame in a row without an id, and syncs. She undoes that, while Bo saves a third frame. After they sync,
there must be one row, or a conflict. --control: Ada does not undo."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    for frame in ("F1", "F2"):
        ada.put("r", {"rows": [{"tank": "T3", "frame": frame}]})
    meet(tablets)
    if not CONTROL:
        undo(ada, "r")
    bo.put("r", {"rows": [{"tank": "T3", "frame": "F3"}]})
    meet(tablets)
    view = cy.get("r")
    verdict(len(view["value"]["rows"]) == 1 or bool(view["conflicts"]), f"{view['value']}, conflicts {view['conflicts']}")
