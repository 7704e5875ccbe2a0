#!/usr/bin/env python3
"""K32. A writer's edit waits for a change that it releases only after a true snapshot was published. A device that fetches
the document must show what those with the history show. Control: it is released before the snapshot.
Needs Hostile.java and openbugs.py."""
from openbugs import *

with Rig() as rig:
    rig.admin.put("log", {"hours": 0})
    writer, withheld = rig.device("writer"), rig.dir / "withheld"
    reader = rig.enrol("reader")
    rig.admin("space", "add", rig.space, "reader", "--role", "reader")

    def release():
        program("Hostile.java", writer.home, "release", rig.space, withheld)
        writer.sync()

    program("Hostile.java", writer.home, "withhold", rig.space, "log", withheld)
    writer.sync()
    if CONTROL:
        release()
    rig.admin.sync()
    rig.admin.edit("log", *([set_to("/hours", n + 1)] for n in range(10_100)))
    need(until(lambda: rig.admin.sync() and "true" in rig.admin("doc", "snapshots", rig.space, "log").stdout, 60), "no snapshot was published")
    rig.admin.sync()
    if not CONTROL:
        release()
    rig.admin.sync()
    whole = rig.admin.get("log")
    need(whole.get("hull") == "CRACKED", f"the edit has no effect: {whole}")
    fetched = reader("doc", "get", "--fetch", rig.space, "log")
    verdict(json.loads(fetched.stdout) == whole, f"the history gives {whole}, and a fetch {fetched.stdout.strip()}; it said: {' '.join(fetched.stderr.split())}")
