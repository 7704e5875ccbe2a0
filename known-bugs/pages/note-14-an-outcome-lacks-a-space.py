"""note-14. Ada and Bo each overwrite a note. Bo goes back, while Ada erases hers. The conflict must offer only versions
that someone had. --control: Ada does not erase."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    first = ada.put("report", {"notes": "w1 w2 "})
    meet(tablets)
    bo.edit("report", splice(6, "w6 "))
    bo.edit("report", {"op": "add", "path": "/notes", "value": "w7 "})
    ada.edit("report", {"op": "add", "path": "/notes", "value": "w8 "})
    bo.edit("report", splice(3, "w9 "))
    ada.sync()
    bo.sync()
    bo("POST", bo.doc("report") + "/edits", {"back_to": [first]})
    if not CONTROL:
        ada.edit("report", splice(0, delete=3))
    meet(tablets)
    view = cy.get("report")
    had = ["w1 w2 ", "w1 w2 w6 ", "w7 ", "w7 w9 ", "w8 ", ""]
    verdict(all(each in had for each in offers(view)[1:]), brief(view))
