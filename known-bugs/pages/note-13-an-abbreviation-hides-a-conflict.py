"""note-13. Apart, Ada changes which tank a sentence is about, and Bo its verdict. An abbreviation before a capital lies between them.
A conflict must offer each one's sentence. --control: the word is written out."""
from crew import *

NOTE = f"Port {'forward' if CONTROL else 'fwd.'} WB tank is fit."
with crew() as tablets:
    ada, bo, cy = tablets
    ada.put("report", {"notes": NOTE})
    meet(tablets)
    ada.edit("report", splice(0, "Stbd", delete=4))
    bo.edit("report", splice(NOTE.index("fit"), "holed", delete=3))
    meet(tablets)
    view = cy.get("report")
    verdict(NOTE.replace("Port", "Stbd") in offers(view) and NOTE.replace("fit", "holed") in offers(view), brief(view))
