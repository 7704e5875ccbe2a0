"""count-1. Ada adds 3 to a count of 5, and all sync. Then, apart, Ada undoes that and Bo goes back to the first version.
Both tablets show 5, so after a sync the count must be 5, or a conflict must offer that. --control: Bo hears of the undo first."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    first = ada.put("report", {"defects": 5})
    ada.edit("report", {"op": "increment", "path": "/defects", "by": 3})
    meet(tablets)
    undo(ada, "report")
    if CONTROL:
        meet(tablets)
    go_back(bo, "report", first)
    meet(tablets)
    view = cy.get("report")
    verdict(view["value"] == {"defects": 5} or 5 in offers(view), brief(view))
