"""merge-1. Ada's finding is held, and Bo overwrites its section unseen. It is admitted, and offered in a conflict. Cy, to whom the section looks
empty, starts the same group. Then Bo's overwrite is held too. The finding must show, or be offered. Control: Bo is not removed."""
from known import *

with Rig() as rig:
    admin, ada, bo, cy = rig.admin, rig.device("ada"), rig.device("bo"), rig.device("cy")
    admin.put("survey", {"marks": {"hull": {}}})
    settle(admin, ada, bo, cy)
    ada.edit("survey", set_to("/marks/hull/frame12", "CRACKED"))
    ada("file", "write", rig.dir / "work")
    cy("file", "read", rig.dir / "work")
    cy.edit("survey", set_to("/date", "Monday"))  # So that later edits follow the held one.
    admin("space", "remove", rig.space, "ada")
    admin.sync()
    settle(cy, admin, bo)
    bo.edit("survey", set_to("/marks", {}))
    admin("space", "admit", rig.space, "--all")
    admin.sync()
    settle(bo, cy)
    need("CRACKED" in json.dumps(conflicts(cy, "survey")), f"the admitted finding is not offered: {cy.shows('survey')} {conflicts(cy, 'survey')}")
    cy.edit("survey", set_to("/marks/hull", {}))
    cy.sync()
    if not CONTROL:
        admin("space", "remove", rig.space, "bo", "--offline")
    admin.sync()
    value, open_ones = admin.get("survey"), conflicts(admin, "survey")
    verdict("CRACKED" in json.dumps([value, open_ones]), f"the office shows {json.dumps(value)}, with {len(open_ones)} conflicts")
