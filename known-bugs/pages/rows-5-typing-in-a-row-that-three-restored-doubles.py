"""Three tablets restore one row, and Ada types in its note. After a sync Cy types in it, and undoes an unrelated edit.
The note must not double. It depends on the order of the changes, so 40 reports are tried. --control: only Ada restores the row."""
from crew import *

PATH = "/rows/0/note"
with crew() as tablets:
    ada, bo, cy = tablets
    versions = {f"r{i}": ada.put(f"r{i}", {"rows": [{"id": "1", "note": "crack"}]}) for i in range(40)}
    for name in versions:
        ada.edit(name, {"op": "remove", "path": "/rows/0"})
    meet(tablets)
    for name, version in versions.items():
        for tablet in [ada] if CONTROL else tablets:
            go_back(tablet, name, version)
        ada.edit(name, splice(0, "deep ", 0, PATH))
    meet(tablets)
    doubled = lost = 0
    for name in versions:
        cy.edit(name, splice(0, "old ", 0, PATH))
        cy.edit(name, {"op": "add", "path": "/hours", "value": 1})
        undo(cy, name)
        view = cy.get(name)
        doubled += view["value"]["rows"][0]["note"].count("crack") > 1
        lost += "deep" not in json.dumps(offers(view))
    verdict(not doubled, f"of {len(versions)} notes, {doubled} show their word twice; {lost} no longer offer Ada's word")
