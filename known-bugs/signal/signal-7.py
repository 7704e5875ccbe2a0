"""After a space gives up its name to a namesake, an open event stream goes on giving each space its old name.

Control: the stream is opened after the change of names.
"""
from signallib import *

with Rig() as rig:
    other, t1 = rig.enrol("other"), rig.device("t1")
    rig.admin("org", "promote", "other")
    settle(rig.admin, other)
    for admin in rig.admin, other:  # Apart, both found the same ship's space.
        admin("space", "create", "deneb")
        admin("space", "add", "deneb", "t1", "--role", "writer")
    other.sync()
    app = App(t1)
    app.sync()
    rig.admin("org", "revoke", "other", "--offline")
    stream = Stream(app)
    app("PUT", "spaces/deneb/documents/tank", {"mm": 4})
    app.sync()
    rig.admin("doc", "put", "deneb", "tank", stdin='{"mm": 10}')
    rig.admin.sync()
    app.sync()
    renamed = [s["name"] for s in app("GET", "status")["spaces"] if "~" in s["name"]]
    need(renamed and app("GET", "spaces/deneb/documents/tank")["value"] == {"mm": 10}, "no name was given up")
    space_id = next(d["space_id"] for d in app.feed(scope="all")[0] if d["space"] == renamed[0])
    rig.admin("org", "vouch", "--space", space_id)
    rig.admin.sync()
    app.sync()
    time.sleep(6)
    if CONTROL:
        stream = Stream(app)
    start = time.time()
    app("DELETE", f"spaces/{renamed[0]}/documents/tank")
    need(until(lambda: stream.documents(start), 30), "no event")
    told = stream.documents(start)[0]
    verdict(told[0] == renamed[0], f"tank was deleted in {renamed[0]}; the event says {told}, "
            f"though deneb's tank is {app('GET', 'spaces/deneb/documents/tank')['value']}")
