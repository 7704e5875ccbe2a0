"""davit-13. Edits to different places both take effect (MRG2). Two tablets each remove one of two files, and both files stay.

Control: the two files were attached under different names.
"""
from rig import CONTROL, Rig, need, settle, verdict
from rig.api import App
from davitlib import raw

with Rig() as rig:
    tablet = rig.device("tablet")
    ada, bo = App(rig.admin), App(tablet)
    doc = ada.doc("survey")
    ada("PUT", doc, {"port": "Bergen"})
    settle(ada, bo)
    for app, name in (ada, "IMG.jpg"), (bo, "IMG2.jpg" if CONTROL else "IMG.jpg"):
        need(raw(app, "PUT", f"{doc}/attachments/{name}", b"photo of %d" % app.port)[0] == 200, "no photo")
    settle(ada, bo)
    names = ada.get("survey")["attachments"]
    need(len(names) == 2, f"{names}")
    for app, name in zip((ada, bo), names):
        app("DELETE", f"{doc}/attachments/{name}")
        need(name not in app.get("survey")["attachments"], "it was not removed")
    settle(ada, bo)
    after = ada.get("survey")
    verdict(not after["attachments"] or bool(after["conflicts"]),
            f"both of {names} were removed; it has {after['attachments']}, {len(after['conflicts'])} conflicts, and is {after['status']}")
