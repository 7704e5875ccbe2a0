"""Of two increments with ids that a restored device makes again, the second counts twice.

Control: the restored device syncs first.
"""
from pennantlib import *


def writes(app, seen):
    change = app.edit("tank", increment(1), seen=[seen], id="first")
    app.edit("tank", increment(10), seen=[change], id="second")


now = resent(writes)
verdict(now["value"] == {"n": 11}, f"0 + 1 + 10 gives {now['value']}: {now['status']}, conflicts {now['conflicts']}")
