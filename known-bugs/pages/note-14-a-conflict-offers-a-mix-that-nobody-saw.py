"""note-14. Ada types in a note and goes back to its first version. Meanwhile Bo types in it, overwrites it, and types on.
Each text that the conflict offers must be one that some tablet showed. --control: Bo overwrites it without typing first."""
from crew import *

NAMES, shown = [f"report{i}" for i in range(8)], set()


def edit(tablet, name, step):
    tablet.edit(name, step)
    shown.add(tablet.get(name)["value"]["notes"])


with crew() as tablets:
    ada, bo, cy = tablets
    first = {name: ada.put(name, {"notes": "Frame 12 "}) for name in NAMES}
    shown.add("Frame 12 ")
    for name in NAMES:
        edit(ada, name, {"op": "add", "path": "/notes", "value": "Dents "})
    meet(tablets)
    for name in NAMES:
        edit(ada, name, splice(6, "aft "))
        go_back(ada, name, first[name])
        if not CONTROL:
            edit(bo, name, splice(6, "3 "))
        edit(bo, name, {"op": "add", "path": "/notes", "value": "Keel "})
        edit(bo, name, splice(5, "bent "))
    meet(tablets)
    views = [cy.get(name) for name in NAMES]
    need(all(view["conflicts"] for view in views), "a report has no conflict")
    bad = [view for view in views if set(offers(view)[1:]) - shown - {view["value"]["notes"]}]
    verdict(not bad, f"{len(bad)} of {len(NAMES)} reports offer a text that nobody saw: {brief((bad or views)[0])}")
