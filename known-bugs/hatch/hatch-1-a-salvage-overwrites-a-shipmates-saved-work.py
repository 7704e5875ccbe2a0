"""Ann and the office each set a verdict and attach crack.jpg, apart. Ann's tablet shows both conflicts. An earlier unsent
bundle of hers rots, and she salvages. The office's saved verdict and photo must still show, or be offered by a conflict.

The control salvages with nothing damaged.
"""
from hatchlib import *

with Rig() as rig:
    ann, office = rig.device("ann"), rig.admin
    ann.put("hull", {"title": "Hull", "thickness": 0})
    settle(ann, office)
    ann.edit("hull", [{"op": "add", "path": "/berth", "value": 7}])
    first = seal(rig, ann)
    ann.edit("hull", [{"op": "replace", "path": "/thickness", "value": 12.5}])
    attach(ann, "hull", "crack.jpg")
    office.edit("hull", [{"op": "replace", "path": "/thickness", "value": 6.25}])
    attach(office, "hull", "crack.jpg")
    office("file", "write", rig.dir / "news")
    office.sync()
    ann("file", "read", rig.dir / "news")
    need("6.25" in ann("doc", "conflicts", rig.space, "hull", allow=ANY).stdout, "no conflict before the salvage")
    if not CONTROL:
        rot(ann, first)
    salvage(ann)
    settle(ann, office)
    with App(office) as api:
        view = api("GET", "spaces/aurora/documents/hull")[1]
    verdict("6.25" in json.dumps([view["value"], view["conflicts"]]) and len(view["attachments"]) == 2,
            f"the office shows {view['value']}, files {view['attachments']}, {len(view['conflicts'])} conflicts, status {view['status']}")
