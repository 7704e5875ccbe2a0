"""Ann adds 5 to a count and hands her work to a shipmate. An earlier bundle rots, and she salvages at sea.
Once both have synced, the count must be 15.

The control salvages with nothing damaged.
"""
from hatchlib import *

with Rig() as rig:
    ann, mate = rig.device("ann"), rig.admin
    ann.put("hull", {"cracks": 10, "findings": [], "notes": ""})
    settle(ann, mate)
    ann.edit("hull", [{"op": "add", "path": "/berth", "value": 7}])
    first = seal(rig, ann)
    ann.edit("hull", [{"op": "increment", "path": "/cracks", "by": 5}], [{"op": "add", "path": "/findings/-", "value": {"frame": 12}}],
             [{"op": "splice", "path": "/notes", "at": 0, "insert": "12"}])
    ann("file", "write", rig.dir / "work")
    mate("file", "read", rig.dir / "work")
    meant = mate.get("hull")
    if not CONTROL:
        rot(ann, first)
    salvage(ann)
    settle(mate, ann)
    conflicts = " ".join(mate("doc", "conflicts", rig.space, "hull", allow=ANY).stdout.split())
    verdict(mate.get("hull") == meant == ann.get("hull"), f"she wrote {meant}; all now show {mate.get('hull')}; conflicts: {conflicts[:600]!r}")
