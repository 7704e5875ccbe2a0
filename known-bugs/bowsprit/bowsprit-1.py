#!/usr/bin/env python3
"""bowsprit-1. Three of six nodes each once started without their disk, and rebuilt on the bare mount point. A report is saved
later, all are backed up, and the three are removed. All are restored and confirmed, which takes the three back. They start
once before their disks are mounted, and again with them. A tablet must get the report, or not be told that it is up to date.

--control mounts the disks first.
"""
from bowspritlib import *

with Ops(nodes=6, cli=NEW) as rig:
    reader = add_reader(rig)
    leavers = rig.replicas(rig.space)
    stayers = [n for n in range(6) if n not in leavers]
    data, disk, below = (lambda n: rig.node(n) / "data"), (lambda n: rig.dir / f"disk-{n}"), (lambda n: rig.dir / f"mount-point-{n}")
    for n in leavers:
        rig.op("stop", "--node", n)
        data(n).rename(disk(n))
        data(n).mkdir()
        rig.start(n)
        need(until(lambda: not marks(rig), 90) and rig.serving(6), "the node has not rebuilt")
        rig.op("stop", "--node", n)
        data(n).rename(below(n))
        disk(n).rename(data(n))
        rig.start(n)
        need(rig.serving(6), "the node does not serve from its disk")
    rig.admin.put("survey", {"hull": "cracked"})
    rig.admin.sync()
    time.sleep(4)
    each(rig.back_up, range(6))
    rig.op("remove", "--node", ",".join(map(str, leavers)), "--timeout", 200)
    rig.op("down")
    for n in range(6):
        shutil.rmtree(rig.node(n) if n in leavers else data(n))
    each(rig.restore, range(6))
    each(rig.start, stayers)
    say(said(rig.confirm(stayers[0])))
    if not CONTROL:
        for n in leavers:
            data(n).rename(disk(n))
            below(n).rename(data(n))
        bare = serve(rig, leavers)
        until(lambda: all(node.poll() is not None for node in bare), 60)
        for n, node in zip(leavers, bare):
            say(f"node {n} without its disk: exit {node.poll()}: {rig.log(n)}")
            node.terminate()
            node.wait()
            data(n).rename(below(n))
            disk(n).rename(data(n))
    serve(rig, leavers)
    rig.serving(3, 60)
    time.sleep(10)
    sync = reader.try_sync(60)
    for n in leavers:
        say(f"node {n}: {rig.log(n)}")
    has = "cracked" in reader.shows("survey")
    need(not CONTROL or sync.returncode == 0, "the control's sync failed")
    verdict(has or sync.returncode != 0, f"the tablet was told {said(sync)!r}, and {'has' if has else 'lacks'} the report")
