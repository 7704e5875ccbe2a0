"""A row that an edit with an id adds shows twice, as a conflict, if it is sent again to a restored device that has not yet synced.

Control: the restored device syncs before the retry.
"""
from signallib import *

with Rig() as rig:
    t1 = rig.device("t1")
    app = App(t1)
    seen = app.put("tank", {"defects": []})
    app.sync()
    app.online(False)
    app.stop()
    (t1.home / "app/socket").unlink(missing_ok=True)
    restore = rig.backup(t1.home)

    def send():
        return app.edit("tank", {"op": "add", "path": "/defects/-", "value": "crack"}, seen=[seen], id="one-defect")

    app.start()
    app.online(True)
    first = send()
    app.sync()
    app.stop()
    restore()
    app.start()
    if CONTROL:
        app.online(True)
        app.sync()
    again = send()
    app.online(True)
    app.sync()
    now = app.get("tank")
    verdict(now["value"] == {"defects": ["crack"]}, f"one row, sent twice with one id, gives {now['value']}: {now['status']}, "
            f"conflicts {now['conflicts']}, warnings {now['warnings']}; the same change: {first == again}")
