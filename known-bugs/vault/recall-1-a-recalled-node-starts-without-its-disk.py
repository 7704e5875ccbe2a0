#!/usr/bin/env python3
"""Six nodes are backed up, and a report's three replicas are removed. All six backups are restored and confirmed, which takes the three back.
They then start once with an empty `data/`, as when their disks are not mounted, and again with it.
A tablet must get the report, or not be told that it is up to date. Control: they start with their disks at once."""
from vaultlib import *

with Ops(nodes=6) as rig:
    reader = rig.enrol("reader")
    rig.admin("space", "add", rig.space, "reader", "--role", "reader")
    rig.admin.sync()
    reader.sync()
    rig.admin.put("survey", {"hull": "cracked"})
    rig.admin.sync()
    time.sleep(4)
    each(rig.back_up, range(6))
    leavers = rig.replicas(rig.space)
    stayers = [n for n in range(6) if n not in leavers]
    rig.op("remove", "--node", ",".join(map(str, leavers)), "--timeout", 200)
    rig.op("down")
    for n in range(6):
        shutil.rmtree(rig.node(n) if n in leavers else rig.node(n) / "data")
    each(rig.restore, range(6))
    each(lambda n: rig.op("start", "--node", n), stayers)
    say(said(rig.confirm(stayers[0])))

    def serve():
        return [rig.spawn([CLI, "server", "--dir", rig.node(n)], stdout=open(rig.node(n) / "log", "a"), stderr=subprocess.STDOUT) for n in leavers]

    if not CONTROL:
        for n in leavers:
            (rig.node(n) / "data").rename(rig.dir / f"disk-{n}")
            (rig.node(n) / "data").mkdir()
        empty = serve()
        until(lambda: all(node.poll() is not None for node in empty), 60)
        for n, node in zip(leavers, empty):
            say(f"node {n} without its disk: exit {node.poll()}: {rig.log(n)}")
            node.terminate()
            node.wait()
            shutil.rmtree(rig.node(n) / "data")
            (rig.dir / f"disk-{n}").rename(rig.node(n) / "data")
    serve()
    rig.serving(3, 60)
    sync = reader.try_sync(60)
    for n in leavers:
        say(f"node {n}: {rig.log(n)}")
    has = "cracked" in reader.shows("survey")
    need(not CONTROL or sync.returncode == 0, "the control's sync failed")
    verdict(has or sync.returncode != 0, f"the tablet was told {said(sync)!r}, and {'has' if has else 'lacks'} the report")
