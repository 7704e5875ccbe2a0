#!/usr/bin/env python3
"""operator-1, what is left. The founders are backed up and replaced, and their successors are backed up. All stores are lost.
The founders are restored and confirmed first, and ack an edit. They are down while the successors are restored and confirmed.
A reader must get the edit, or not be told that it is up to date. --control leaves the founders running."""
from vaultlib import *

with Ops() as rig:
    writer, reader = rig.device("writer"), rig.device("reader", "reader")
    admin = json.loads(rig.admin("status", "--json").stdout)["device_id"]
    each(rig.back_up, range(3))
    rig.op("add", "--nodes", 3, "--no-wait")
    rig.op("remove", "--node", "0,1,2", "--timeout", 250)
    each(rig.back_up, range(3, 6))
    rig.op("down")
    old, founders = rig.dir / "old", []
    for n in range(3):
        run("backup", "restore", "--dir", old / str(n), "--from", rig.backups(n))
        founders.append(rig.spawn([CLI, "server", "--dir", old / str(n)], stderr=open(old / f"{n}.log", "w")))
    time.sleep(15)
    run("backup", "confirm", "--dir", old / "0", "--administrator", admin)
    rig.admin.sync()
    writer.put("survey", {"hull": "cracked"})
    writer.sync()
    for founder in [] if CONTROL else founders:
        founder.terminate()
        founder.wait()
    for n in range(3, 6):
        shutil.rmtree(rig.node(n) / "data")
        rig.restore(n)
        rig.start(n)
    time.sleep(10)
    say("confirm:", said(rig.confirm(3, "--operator-key", rig.cluster / "operator.key", allow=ANY)))
    need(rig.serving(3, 90), "the cluster does not serve: " + said(rig.op("status", allow=ANY), 1500))
    reader("org", "connect", rig.cluster / "cluster.json")
    sync = reader.try_sync(40)
    has = "cracked" in reader.shows("survey")
    verdict(has or sync.returncode != 0, f"has the edit: {has}; the reader was told {said(sync)!r}")
