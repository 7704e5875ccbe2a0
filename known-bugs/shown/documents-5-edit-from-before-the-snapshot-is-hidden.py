"""documents-5. A tablet fetches a long document, sails, and syncs with a shipmate who edits it.

The shipmate lacks some of what the snapshot covers. The tablet must show the shipmate's edit that it has stored.
--control: the shipmate syncs once more before sailing.
"""
from openbugs import *


def add(path, value):
    return [{"op": "add", "path": path, "value": value}]


def replace(path, value):
    return [{"op": "replace", "path": path, "value": value}]


def said(done):
    return f"exit {done.returncode}: {' '.join(done.stderr.split())[-170:]}"


with Rig() as rig:
    office, mate = rig.device("office"), rig.device("mate")
    office.put("log", {"hours": 0, "leak": "none"})
    office.sync()
    mate.sync()
    office.edit("log", *[replace("/hours", n) for n in range(1, 10_500)], timeout=900)
    office.sync()
    office.sync()
    need("true" in office("doc", "snapshots", rig.space, "log").stdout, "no snapshot was published")
    office.edit("log", add("/note", "from the office"))
    office.sync()
    if CONTROL:
        mate.sync()
    new = rig.enrol("new")
    rig.admin("space", "add", rig.space, "new", "--role", "writer")
    rig.admin.sync()
    need("snapshot" in new("doc", "get", "--fetch", rig.space, "log").stderr, "the fetch used no snapshot")

    mate.edit("log", replace("/leak", "flooding in hold 2"))
    port = rig.port + 90
    new.start("peer", "serve", "--port", port)
    for _ in range(30):
        time.sleep(1)
        if mate("sync", "--peer", f"127.0.0.1:{port}", allow=ANY).returncode == 0:
            break
    else:
        need(False, "no peer sync")
    new("index", "add", rig.space, "leak", "/leak")
    shown = new("doc", "get", rig.space, "log")
    found = new("query", rig.space, "--where", "leak", "eq", "flooding in hold 2")
    edit = new.edit("log", add("/mine", 1), allow=ANY)
    print(shown.stdout.strip(), "|", shown.stderr.strip(), "| query:", repr(found.stdout), "| edit:", said(edit))
    verdict("flooding" in shown.stdout and "log" in found.stdout, "after the peer sync it shows " + shown.stdout.strip())
