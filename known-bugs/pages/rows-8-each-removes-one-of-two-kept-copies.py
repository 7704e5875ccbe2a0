"""rows-8. Two people bring a row back, and one keeps both copies. Then each removes a different copy.
The row must show, or be offered. --control: nobody has kept both."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    first = ada.put("report", {"tanks": [{"id": 1, "note": "pitted"}]})
    ada.edit("report", {"op": "remove", "path": "/tanks/0"})
    meet(tablets)
    for tablet in ada, bo:
        go_back(tablet, "report", first)
    meet(tablets)
    doubled = ada.get("report")
    need(len(doubled["value"]["tanks"]) == 2 and doubled["conflicts"], "the row does not show twice")
    if not CONTROL:
        ada("POST", ada.doc("report") + "/resolve", {"conflict": doubled["conflicts"][0]["id"], "choice": 0})
        meet(tablets)
    for copy, tablet in enumerate((ada, bo)):
        tablet.edit("report", {"op": "remove", "path": f"/tanks/{copy}"})
    meet(tablets)
    view = cy.get("report")
    verdict("pitted" in brief(view), brief(view))
