"""An increment and its undo, each with an id, are made again by a restored device: 0 becomes -5, with no conflict.

Control: the restored device syncs first.
"""
from pennantlib import *


def writes(app, seen):
    change = app.edit("tank", increment(5), seen=[seen], id="add")
    app("POST", app.doc("tank") + "/undo", {"changes": [change], "id": "undo"})


now = resent(writes)
verdict(now["value"] == {"n": 0}, f"0, plus 5, undone, gives {now['value']}: {now['status']}, conflicts {now['conflicts']}")
