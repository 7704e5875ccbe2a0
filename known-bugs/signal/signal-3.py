"""A version's `heads`, sent whole, give another value once a held edit is admitted; `back_to` them writes that one.

Control: nothing is admitted.
"""
from signallib import *

with Rig() as rig:
    t1, t2 = rig.device("t1"), App(rig.device("t2"))
    rig.admin.put("tank", {"mm": 10, "grade": "A"})
    settle(rig.admin, t1)
    t1.put("tank", {"mm": 4, "grade": "A"})
    t1.sync()
    t2.sync()
    t2.edit("tank", {"op": "replace", "path": "/grade", "value": "B"})
    rig.admin("space", "remove", rig.space, "t1", "--offline")
    rig.admin.sync()
    t2.sync()
    t2.edit("tank", {"op": "replace", "path": "/grade", "value": "C"})
    then = t2.get("tank")
    need(then["value"] == {"mm": 10, "grade": "C"}, then)
    t2.edit("tank", {"op": "replace", "path": "/mm", "value": 11})
    if not CONTROL:
        rig.admin("space", "admit", rig.space, "--all")
        rig.admin.sync()
    t2.sync()
    past = t2("GET", t2.doc("tank") + "/history/" + ",".join(then["heads"]))["value"]
    t2("POST", t2.doc("tank") + "/edits", {"back_to": then["heads"]})
    now = t2.get("tank")
    verdict(past == now["value"] == then["value"], f"those heads showed {then['value']}; /history of them gives {past}; "
            f"back_to them wrote {now['value']}, with {len(now['conflicts'])} conflicts")
