"""note-18. Ada removes a note while Bo adds a sentence, and she erases a word of what is left. Meanwhile Bo erases his
sentence and overwrites the note. Her wording must be offered. --control: Bo leaves the note alone."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    ada.put("report", {"notes": "Bow ok. Keel ok."})
    meet(tablets)
    ada.edit("report", {"op": "remove", "path": "/notes"})
    bo.edit("report", splice(7, " Weld not sound."))
    bo.sync()
    ada.sync()
    ada.edit("report", splice(6, delete=4))
    if not CONTROL:
        bo.edit("report", splice(7, delete=16))
        bo.edit("report", {"op": "add", "path": "/notes", "value": "Renewed."})
    meet(tablets)
    view = cy.get("report")
    verdict("Weld sound." in str(view), brief(view))
