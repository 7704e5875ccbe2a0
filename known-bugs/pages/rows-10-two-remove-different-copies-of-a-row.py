"""rows-10. Two copies of a row without an id are kept, and one is changed. Ada removes the other, while Bo goes back to
before the copies. Each has kept one, so one must show, or be offered. --control: Bo does not go back."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    first = ada.put("report", {"tanks": [{"k": 1, "mm": 7}, {"k": 2}]})
    meet(tablets)
    for tablet in ada, bo:
        tablet.edit("report", {"op": "remove", "path": "/tanks/0"})
        tablet("POST", tablet.doc("report") + "/undo", {})
    meet(tablets)
    view = ada.get("report")
    need(len(view["value"]["tanks"]) == 3 and view["conflicts"], "no copies to keep: " + brief(view))
    conflict = view["conflicts"][0]
    keep = [each.get("value") for each in conflict["values"]].index({"k": 1, "mm": 7})
    ada("POST", ada.doc("report") + "/resolve", {"conflict": conflict["id"], "choice": keep})
    ada.edit("report", {"op": "add", "path": "/tanks/0/mm", "value": 12})
    meet(tablets)
    if not CONTROL:
        bo("POST", bo.doc("report") + "/edits", {"back_to": [first]})
    ada.edit("report", {"op": "remove", "path": "/tanks/1"})
    need(CONTROL or all(len(each.get("report")["value"]["tanks"]) == 2 for each in (ada, bo)), "each should have kept one")
    meet(tablets)
    view = cy.get("report")
    verdict('"k": 1' in brief(view), brief(view))
