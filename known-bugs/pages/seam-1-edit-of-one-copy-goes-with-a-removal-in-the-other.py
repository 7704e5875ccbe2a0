"""Ada and Bo each go back to a version with a removed row, and give Cy their work on a stick. Cy sees the row twice. He saves a new note in
the first copy, and removes the note of the second. After a sync his note must show, or be offered. --control: he removes nothing."""
from crew import *

NAMES = [f"report{i}" for i in range(8)]
with crew() as tablets:
    ada, bo, cy = tablets
    versions = {name: ada.put(name, {"tanks": [{"id": 1, "note": "dry"}]}) for name in NAMES}
    for name in NAMES:
        ada.edit(name, {"op": "remove", "path": "/tanks/0"})
    meet(tablets)
    for name in NAMES:
        go_back(ada, name, versions[name])
        go_back(bo, name, versions[name])
    for tablet in tablets:
        tablet.stop()
    for giver in ada, bo:
        stick = giver.device.rig.dir / f"{giver.device.name}.stick"
        giver.device("file", "write", stick)
        cy.device("file", "read", stick)
    for tablet in tablets:
        tablet.options = ("--offline",)
    at_once(3, lambda i: tablets[i].start())
    for i, name in enumerate(NAMES):
        need(len(cy.get(name)["value"]["tanks"]) == 2, "Cy does not see two copies")
        cy.edit(name, {"op": "replace", "path": f"/tanks/{i % 2}/note", "value": "LEAKING"})
        if not CONTROL:
            cy.edit(name, {"op": "remove", "path": f"/tanks/{1 - i % 2}/note"})
    meet(tablets)
    lost = [name for name in NAMES if "LEAKING" not in json.dumps(offers(ada.get(name)))]
    verdict(not lost, f"Cy's note is gone from {len(lost)} of {len(NAMES)} reports")
