"""note-17. A note is overwritten without one of its sentences. Ada and Bo each bring that back, and Ada corrects it.
It must show once, or have a conflict. --control: it was erased, and the note not overwritten."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    ada.put("report", {"notes": "Bow ok. Gap 3/4. Keel ok."})
    ada.edit("report", splice(7, delete=9) if CONTROL else {"op": "add", "path": "/notes", "value": "Bow ok. Keel ok."})
    meet(tablets)
    for tablet in ada, bo:
        tablet.edit("report", splice(7, " Gap 3/4."))
    ada.edit("report", splice(12, "1", 1))
    meet(tablets)
    view = cy.get("report")
    verdict(view["value"]["notes"].count("Gap") == 1 or bool(view["conflicts"]), brief(view))
