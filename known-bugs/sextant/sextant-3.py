"""API-5: an edit with an id is made once across a restore, even if its first try comes late.

The first try reaches one replica alone, which dies. The cluster moves that node's partitions to a fourth by itself. The restored tablet
syncs with the three replicas of that time, and takes the edit. Then the dead node starts again.
--control starts it before the edit is sent again.
"""
from sextantlib import *

with Rig(cli=LAUNCHER) as rig:
    def cluster(*args, **kw):
        return run("cluster", *args, "--dir", rig.cluster, cli=rig.cli, **kw)

    def revive():
        rig.start(0)
        time.sleep(25)

    rig.admin.put("survey", {"defects": [], "n": 0})
    tablet = rig.device("t1")
    restore = rig.backup(tablet.home)
    app = App(tablet)
    app.sync()
    body = {"seen": app.get("survey")["heads"], "id": "edit-1", "patch": [{"op": "add", "path": "/defects/-", "value": "crack"}]}
    app.online(False)
    app("POST", app.doc("survey") + "/edits", body)  # Its caller gets no answer.
    rig.kill(1, 2)
    app.online(True)
    app.call("POST", "sync", {"timeout_s": 4})
    app.stop(signal.SIGKILL)
    rig.kill(0)
    rig.start(1, 2)
    cluster("add", "--no-wait")
    cluster("set", "--replace-after", 30)
    need(until(lambda: "Under-replicated" in cluster("status", allow=ANY).stdout, 30, 1), "node 0 is not missed")
    need(until(lambda: "Under-replicated" not in (now := cluster("status", allow=ANY).stdout) and "Moves: 0 left" in now, 150, 3),
         "node 0 was not replaced: " + said(cluster("status", allow=ANY), 900))
    CONTROL and revive()
    restore()
    app.start()
    app.sync()
    status, _ = app.call("POST", app.doc("survey") + "/edits", body)
    app.sync()
    CONTROL or revive()
    app.sync()
    shown = app.get("survey")
    verdict(len(shown["value"]["defects"]) == 1,
            f"the second try got {status}; the report is {shown['value']}, {shown['status']}, with {len(shown['conflicts'])} conflicts")
