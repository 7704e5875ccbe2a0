"""edits-8. Bo types while Ada's typing is held, and his caller keeps the answer as `seen`. His tablet is then restored from an earlier backup, and
her typing is admitted. His next edit must land where he saw it, or be refused. Control: the tablet is not restored. Needs openbugs.py."""
import shutil
from openbugs import *

with Rig() as rig:
    ada, bo = rig.device("ada"), rig.device("bo")
    ada.put("survey", {"notes": "Tank 1: . Tank 2: plating 12.5 mm"})
    settle(ada, bo, rig.admin)
    ada.edit("survey", [splice(8, "heavy pitting")])
    ada("file", "write", rig.dir / "work")
    bo("file", "read", rig.dir / "work")
    bo.edit("survey", [set_to("/title", "Tanks")])
    rig.admin("space", "remove", rig.space, "ada")
    rig.admin.sync()
    bo.sync()
    shutil.copytree(bo.home, rig.dir / "backup")
    app = App(bo)
    need("pitting" not in app.notes(), "the typing is not held")
    typed = app("POST", app.doc("/edits"), {"patch": [splice(0, "Hull. ")], "seen": app.get()["heads"]})["change"]
    notes = app.notes()
    app.stop()
    settle(bo, rig.admin)
    rig.admin("space", "admit", rig.space, "--all")
    rig.admin.sync()
    if not CONTROL:
        shutil.rmtree(bo.home)
        shutil.copytree(rig.dir / "backup", bo.home)
    bo.sync()
    app.start()
    status, answer = app.call("POST", app.doc("/edits"), {"patch": [splice(notes.index("12.5"), "11.0", 4)], "seen": [typed]})
    need(status in (200, 409), f"{status} {answer}")
    right = f"Hull. Tank 1: heavy pitting. Tank 2: plating {'11.0' if status == 200 else '12.5'} mm"
    verdict(app.notes() == right, f"the edit got {status}, and the notes are {app.notes()!r}")
