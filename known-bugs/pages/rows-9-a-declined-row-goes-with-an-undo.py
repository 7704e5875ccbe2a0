"""rows-9. A conflict offers a removed row with Cy's edit, and Ada goes back to a version that has it. Bo sees it there, and declines
the offer, while Ada undoes. The edit must show, or be offered. --control: Bo does not decline."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    ada.put("report", {"tanks": [{"id": 1, "note": "sound"}]})
    meet(tablets)
    bo.edit("report", {"op": "remove", "path": "/tanks/0"})
    cy.edit("report", {"op": "add", "path": "/tanks/0/note", "value": "pitted"})
    edited = cy.get("report")["heads"][0]
    meet(tablets)
    go_back(ada, "report", edited)
    meet(tablets)
    seen = bo.get("report")
    need(seen["value"]["tanks"] and seen["conflicts"], "the row is not both shown and offered")
    if not CONTROL:
        bo("POST", bo.doc("report") + "/resolve", {"conflict": seen["conflicts"][0]["id"], "choice": 0})
    ada("POST", ada.doc("report") + "/undo", {})
    meet(tablets)
    view = cy.get("report")
    verdict("pitted" in brief(view), brief(view))
