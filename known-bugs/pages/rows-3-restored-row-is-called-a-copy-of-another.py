"""Ada goes back to restore one finding, while Bo adds a note to another. Both are open. That must raise no conflict.
--control: Bo adds no note."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    rows = [{"what": "crack", "state": "open"}, {"what": "dent", "state": "done"}, {"what": "rust", "state": "open"}]
    version = ada.put("r", {"rows": rows})
    ada.edit("r", {"op": "remove", "path": "/rows/0"})
    meet(tablets)
    go_back(ada, "r", version)
    if not CONTROL:
        bo.edit("r", {"op": "add", "path": "/rows/1/note", "value": "deep"})
    meet(tablets)
    view = cy.get("r")
    verdict(not view["conflicts"], json.dumps(offers(view)))
