"""An undo with an id was made and saved, but after a freeing its retry is refused.

Control: the space is unfollowed and followed, but not freed.
"""
from signallib import *

with Rig() as rig:
    t1 = rig.device("t1")
    app, tries = App(t1), {}
    for name in "hull", "tank":
        app.put(name, {"mm": 10})
        body = {"changes": [app.put(name, {"mm": 4})], "id": "undo-1"}
        tries[name] = body, app.call("POST", app.doc(name) + "/undo", body)
    app("POST", app.doc("tank") + "/redo")
    app.sync()
    app.stop()
    t1("space", "unfollow", rig.space, *([] if CONTROL else ["--free"]))
    t1("space", "follow", rig.space)
    app.start()
    app.sync()
    again = {name: app.call("POST", app.doc(name) + "/undo", body) for name, (body, _) in tries.items()}
    verdict(all(again[name] == tries[name][1] for name in tries), f"the retries got {again}; tank, which was redone, shows {app.get('tank')['value']}")
