"""After a restore and an admission, another edit with a used id and `seen` is answered 200, and is not made.

Control: no restore.
"""
from pennantlib import *


def write(key):
    return {"op": "add", "path": "/" + key, "value": 1}


with Rig() as rig:
    admin, t1, t2 = rig.admin, rig.device("t1"), rig.device("t2")
    admin.put("tank", {"n": 0})
    admin.sync()
    for tablet in t1, t2:
        tablet.sync()
        tablet.edit("tank", [write(tablet.name)])
        tablet.sync()
    admin("space", "remove", rig.space, "t1", "--offline")
    admin.sync()
    restore = rig.backup(admin.home)
    app = App(admin)
    shown = app.get("tank")
    need(shown["held"], "nothing is held")
    app.edit("tank", write("first"), seen=shown["heads"], id="1")
    app.sync()
    app.stop()
    if not CONTROL:
        restore()
    admin.sync()
    admin("space", "admit", rig.space, "--all")
    app.start()
    status, answer = app.try_edit("tank", write("second"), seen=shown["heads"], id="1")
    value = app.get("tank")["value"]
    verdict(status != 200 or "second" in value, f"the write of /second got {status} {answer}, and the value is {value}")
