"""Ada saves a new thickness in a row without an id, while Bo adds a note to it. That is now a conflict, and Ada confirms what shows.
Meanwhile Cy removes the row's "approved" member, and edits one of its readings. Cy's removal must hold or be offered, and
keeping Cy's reading must not double it. --control: Ada does not choose."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    row = {"part": "bow", "mm": 12, "approved": True, "readings": [{"id": 1, "x": 1}]}
    ada.put("r", {"rows": [row]})
    meet(tablets)
    ada.put("r", {"rows": [{**row, "mm": 11}]})
    bo.edit("r", {"op": "add", "path": "/rows/0/note", "value": "crack"})
    meet(tablets)
    for conflict in [] if CONTROL else ada.get("r")["conflicts"]:
        choose(ada, "r", conflict, 0)
    cy.edit("r", {"op": "remove", "path": "/rows/0/approved"}, {"op": "replace", "path": "/rows/0/readings/0/x", "value": 2})
    meet(tablets)
    listed = cy.get("r")["conflicts"]
    for conflict in listed:
        if conflict["pointer"].endswith("/-"):
            choose(cy, "r", conflict, 1)
    end = cy.get("r")["value"]["rows"][0]
    removal_holds = "approved" not in end or any(c["pointer"] in ("/rows/0", "/rows/0/approved") for c in listed)
    verdict(removal_holds and len(end["readings"]) == 1, f"{end}; the conflicts were at {[c['pointer'] for c in listed]}")
