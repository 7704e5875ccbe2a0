"""davit-9. Undo takes back the latest edit that is not yet undone. After a restore it brings an undone slip back.

Control: the copy is made after the undo.
"""
import shutil

from rig import ANY, CONTROL, Rig, need, said, set_to, verdict

with Rig() as rig:
    tablet = rig.device("tablet")
    tablet.put("survey", {"mm": 12})
    tablet.edit("survey", set_to("/port", "Bergen"))
    tablet.edit("survey", set_to("/mm", 120))
    if not CONTROL:
        tablet.sync()
        shutil.copytree(tablet.home, rig.dir / "copy")
    tablet.doc("undo", "survey")
    tablet.sync()
    if CONTROL:
        shutil.copytree(tablet.home, rig.dir / "copy")
    shutil.rmtree(tablet.home)
    shutil.copytree(rig.dir / "copy", tablet.home)
    tablet.sync()
    need(tablet.get("survey") == {"mm": 12, "port": "Bergen"}, "the first undo did not come back")
    done = tablet.doc("undo", "survey", allow=ANY)
    verdict(tablet.get("survey")["mm"] == 12, f"the second undo gave {tablet.get('survey')}; exit {done.returncode} {said(done)}")
