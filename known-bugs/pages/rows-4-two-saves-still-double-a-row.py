"""Ada and Bo each save another frame in a row without an id, as in pages-6. In report `a` the tank has a second finding already.
In `b` Cy adds one afterwards. Each must have the row once, or a conflict. --control: the second finding is in another tank."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    other = {"tank": "T7" if CONTROL else "T3", "frame": "F9"}
    for tablet, frame in (ada, "F1"), (ada, "F2"), (bo, "F3"):
        tablet.put("a", {"rows": [{"tank": "T3", "frame": frame}, other]})
        tablet.put("b", {"rows": [{"tank": "T3", "frame": frame}]})
        if frame != "F2":
            meet(tablets)
    cy.edit("b", {"op": "add", "path": "/rows/-", "value": other})
    views = [cy.get(name) for name in "ab"]
    verdict(all(len(view["value"]["rows"]) == 2 or view["conflicts"] for view in views), json.dumps([offers(view) for view in views]))
