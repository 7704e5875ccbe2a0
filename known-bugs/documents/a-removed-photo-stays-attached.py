"""davit-12. Two different choices conflict again (MRG8), and a photo that is removed is gone.

Two tablets attach IMG.jpg apart. Apart again, one keeps both files and the other only the second. Control: both keep both.
"""
from rig import CONTROL, Rig, need, set_to, settle, verdict
from rig.api import App
from davitlib import raw

with Rig() as rig:
    tablet = rig.device("tablet")
    ada, bo = App(rig.admin), App(tablet)
    doc = ada.doc("survey")
    ada("PUT", doc, {"port": "Bergen"})
    settle(ada, bo)
    for app, photo in (ada, b"bow"), (bo, b"stern"):
        need(raw(app, "PUT", doc + "/attachments/IMG.jpg", photo)[0] == 200, "no photo")
    settle(ada, bo)
    [conflict] = ada.get("survey")["conflicts"]
    second = conflict["values"][1]["value"]
    ada.edit("survey", set_to("/port", "Oslo"))  # So that her choice is the latest.
    ada("POST", doc + "/resolve", {"conflict": conflict["id"], "choice": 2})
    bo("POST", doc + "/resolve", {"conflict": conflict["id"], "choice": 2 if CONTROL else 1})
    settle(ada, bo)
    merged = bo.get("survey")
    bo("DELETE", f"{doc}/attachments/{second}")
    after = bo.get("survey")
    verdict(second not in after["attachments"] and (CONTROL or bool(merged["conflicts"])),
            f"after the choices {merged['attachments']} with {len(merged['conflicts'])} conflicts; "
            f"after removing {second}: {after['attachments']} with {len(after['conflicts'])}")
