"""Ada and Bo overwrite a note while apart. Bo types in his, erases a word, and undoes both. After a sync he types in the note that
shows. Ada undoes an unrelated edit. The note and its conflict must stay as they are. --control: Bo only overwrites before the sync."""
from crew import *

with crew() as tablets:
    ada, bo, cy = tablets
    names = [f"r{i}" for i in range(12)]
    for name in names:
        ada.put(name, {"notes": "None."})
    meet(tablets)
    for name in names:
        for lead in range(6):
            ada.edit(name, {"op": "add", "path": "/lead", "value": lead})
        ada.edit(name, {"op": "replace", "path": "/notes", "value": "sound "})
        bo.edit(name, {"op": "replace", "path": "/notes", "value": "bent "})
        if not CONTROL:
            bo.edit(name, splice(5, "aft "))
            bo.edit(name, splice(0, delete=5))
            undo(bo, name)
            undo(bo, name)
    meet(tablets)
    for name in names:
        bo.edit(name, splice(0, "Keel "))
    meet(tablets)
    before = {name: brief(cy.get(name)) for name in names}
    for name in names:
        slip(ada, name)
    meet(tablets)
    bad = [(before[name], brief(cy.get(name))) for name in names if before[name] != brief(cy.get(name))]
    verdict(not bad, f"an unrelated undo changed {len(bad)} of {len(names)} reports: {bad[:1]}")
