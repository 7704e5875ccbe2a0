"""strake-5. Cy corrects "Plate 12 mm." to 92. Bo sees that, and corrects 92 to 15. Both are saved. An admin who lacks Cy's edit
removes Cy. The text must be one that someone wrote, or have a conflict.

Control: the admin has Cy's edit before the removal.
"""
from rig import CONTROL, Rig, need, splice, verdict

with Rig() as rig:
    admin = rig.admin
    admin.put("survey", {"notes": "Plate 12 mm."})
    bo, cy = rig.crew(bo="writer", cy="writer")
    cy.edit("survey", splice("/notes", 6, 2, "92"))
    cy.sync()
    bo.sync()
    bo.edit("survey", splice("/notes", 6, 2, "15"))
    need(bo.get("survey") == {"notes": "Plate 15 mm."}, "Bo's correction shows otherwise")
    bo.sync()
    admin("space", "remove", rig.space, "cy", *([] if CONTROL else ["--offline"]))
    admin.sync()
    bo.sync()
    text, disputed = bo.get("survey")["notes"], "/notes" in bo.doc("conflicts", "survey").stdout
    verdict(disputed or text in ("Plate 12 mm.", "Plate 15 mm."), f"it shows {text!r}, with {'a' if disputed else 'no'} conflict")
