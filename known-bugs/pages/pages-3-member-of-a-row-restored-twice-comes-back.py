"""Ada and Bo each go back to a version that had a row. Ada then removes its "approved" member. After they sync, the removal
must hold or be offered. --control: Bo does nothing."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    version = ada.put("r", {"rows": [{"id": 1, "approved": True}]})
    ada.edit("r", {"op": "remove", "path": "/rows/0"})
    meet(tablets)
    go_back(ada, "r", version)
    ada.edit("r", {"op": "remove", "path": "/rows/0/approved"})
    if not CONTROL:
        go_back(bo, "r", version)
    meet(tablets)
    view = cy.get("r")
    verdict(view["value"] == {"rows": [{"id": 1}]} or bool(view["conflicts"]), f"{view['value']}, conflicts {view['conflicts']}")
