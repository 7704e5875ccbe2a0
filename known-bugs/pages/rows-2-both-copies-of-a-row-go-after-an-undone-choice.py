"""A row shows twice, with a conflict. Ada removes one copy, and undoes that. After a sync, she and Bo each remove a different copy.
The row must show or be offered. --control: Ada makes no choice to undo."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    for tablet, frame in (ada, "F1"), (ada, "F2"), (bo, "F3"):
        tablet.put("r", {"rows": [{"tank": "T3", "frame": frame, "side": "port", "state": "open"}]})
        if frame != "F2":
            meet(tablets)
    if not CONTROL:
        choose(ada, "r", ada.get("r")["conflicts"][0], 1)
        undo(ada, "r")
        meet(tablets)
    conflicts = ada.get("r")["conflicts"]
    choose(ada, "r", conflicts[0], 1)
    choose(bo, "r", conflicts[-1], 1)
    meet(tablets)
    view = cy.get("r")
    verdict("T3" in json.dumps(offers(view)), json.dumps(offers(view)))
