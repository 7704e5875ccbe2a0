"""Ada undoes the removal of a row without an id, and types in it. Meanwhile Bo goes back to the version that had it. After they
sync, the row must show once, or be a conflict. --control: Bo does nothing."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    version = ada.put("r", {"rows": [{"part": "bow", "text": "dent"}]})
    ada.edit("r", {"op": "remove", "path": "/rows/0"})
    meet(tablets)
    undo(ada, "r")
    ada.edit("r", splice(0, "deep ", path="/rows/0/text"))
    if not CONTROL:
        go_back(bo, "r", version)
    meet(tablets)
    view = cy.get("r")
    verdict(len(view["value"]["rows"]) == 1 or bool(view["conflicts"]), f"{view['value']}, conflicts {view['conflicts']}")
