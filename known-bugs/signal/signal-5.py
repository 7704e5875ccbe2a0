"""An open event stream never names the documents that come with a new space.

The reader reads everything after the first event, as the guide says. Control: the device has the space from the start.
"""
from signallib import *

with Rig() as rig:
    device = rig.device("hq", "reader")
    rig.admin("space", "create", "deneb")

    def grant():
        rig.admin("space", "add", "deneb", "hq", "--role", "reader")
        rig.admin.sync()

    if CONTROL:
        grant()
    hq = App(device)
    hq.sync()
    hq.online(False)
    stream = Stream(hq)
    need(hq("POST", "all/query")["total"] == 0, "there are documents")
    for name in "abc":
        rig.admin("doc", "put", "deneb", name, stdin="{}")
    rig.admin.sync() if CONTROL else grant()
    hq.online(True)
    need(until(lambda: hq("GET", "status")["sync"]["phase"] == "up_to_date" and hq("POST", "all/query")["total"] == 3, 60, 1), "no sync")
    time.sleep(6)
    rig.admin("doc", "put", "deneb", "later", stdin="{}")
    rig.admin.sync()
    need(until(lambda: any(d[1] == "later" for d in stream.documents()), 60), "no event")
    named = {d[1] for d in stream.documents()}
    named |= {d["name"] for d in hq.feed(stream.of("changes")[-1]["token"], "spaces/deneb")[0]}
    verdict(len(named) == 4, f"4 documents came while the stream was open; its events, and /changes after them, name {sorted(named)}")
