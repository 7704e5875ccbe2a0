"""A `back_to` with an id was made, but its retry is refused as "not made" once an edit in its target is held.

Control: nobody is removed between the two tries.
"""
from signallib import *

with Rig() as rig:
    t1, t2 = rig.device("t1"), App(rig.device("t2"))
    rig.admin.put("tank", {"mm": 10, "grade": "A"})
    settle(rig.admin, t1)
    t1.put("tank", {"mm": 4, "grade": "A"})
    t1.sync()
    t2.sync()
    target = t2.edit("tank", {"op": "replace", "path": "/grade", "value": "B"})
    last = t2.edit("tank", {"op": "replace", "path": "/grade", "value": "C"})
    body = {"back_to": [target], "seen": [last], "id": "step-1"}
    first = t2("POST", t2.doc("tank") + "/edits", body)
    if not CONTROL:
        rig.admin("space", "remove", rig.space, "t1", "--offline")
        rig.admin.sync()
    t2.sync()
    again = t2.call("POST", t2.doc("tank") + "/edits", body)
    verdict(again == (200, first), f"the first try got {first}, the same body again {again}; it shows {t2.get('tank')['value']}")
