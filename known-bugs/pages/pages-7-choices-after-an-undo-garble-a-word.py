"""Ada settles a conflict in a text, and undoes that. She types a word, and both she and Bo choose her version while apart.
Her word must still show. --control: she makes and undoes no first choice."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    ada.put("r", {"notes": "w6x w7x "})
    meet(tablets)
    ada.edit("r", splice(4, "w14x "))
    bo.edit("r", splice(0, "w16x w10x "))
    bo.edit("r", splice(10, delete=8))
    meet(tablets)
    if not CONTROL:
        choose(ada, "r", ada.get("r")["conflicts"][0], 0)
        undo(ada, "r")
    meet(tablets)
    ada.edit("r", splice(5, "w18x "))
    for tablet in ada, bo:
        conflict = tablet.get("r")["conflicts"][0]
        choose(tablet, "r", conflict, next(i for i, each in enumerate(conflict["values"]) if "w7x" in each["value"]))
    chosen = ada.get("r")["value"]
    need("w18x " in chosen["notes"], "Ada's choice lacks her word")
    meet(tablets)
    verdict(chosen in offers(cy.get("r")) or chosen["notes"] in offers(cy.get("r")), f"Ada chose {chosen}, and there is {brief(cy.get('r'))}")
