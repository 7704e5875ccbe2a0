"""A row that an edit with an id adds shows twice if it is sent again after a rollback that leaves no trace in the folder.

Control: the device syncs before the retry.
"""
import sys; sys.dont_write_bytecode = True
from signallib import *

with Rig() as rig:
    t1 = rig.device("t1")
    app = App(t1)
    seen = app.put("tank", {"defects": []})
    app.sync()
    app.online(False)
    app.stop()
    before = {file: file.read_bytes() for file in t1.home.glob("store.db*")}

    def send():
        return app.edit("tank", {"op": "add", "path": "/defects/-", "value": "crack"}, seen=[seen], id="one-defect")

    app.start()
    app.online(True)
    first = send()
    app.sync()
    app.stop()
    for file in t1.home.glob("store.db*"):
        file in before or file.unlink()
    for file, content in before.items():
        file.write_bytes(content)
    app.start()
    if CONTROL:
        app.online(True)
        app.sync()
    print(app.try_edit("tank", {"op": "add", "path": "/defects/-", "value": "crack"}, seen=[seen], id="one-defect"))
    app.edit("tank", {"op": "add", "path": "/new", "value": 1}, seen=app.get("tank")["heads"], id="new-work")
    app.online(True)
    app.sync()
    again = send()
    now = app.get("tank")
    verdict(now["value"] == {"defects": ["crack"], "new": 1} and first == again, f"one row, sent twice with one id, gives {now['value']}: {now['status']}, "
            f"conflicts {now['conflicts']}, warnings {now['warnings']}; the same change: {first == again}")
