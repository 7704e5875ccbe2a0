#!/usr/bin/env python3
"""bowsprit-2. Six nodes are backed up, and a report's three replicas are drained. All stores are lost, restored and confirmed.
The drained nodes start before their disks are mounted. A tablet must get the report, or not be told that it is up to date.

--remove then removes the three, and starts them with their disks before the tablet syncs.
--control mounts the disks first.
"""
from bowspritlib import *

with Ops(nodes=6, cli=NEW) as rig:
    reader = add_reader(rig)
    rig.admin.put("survey", {"hull": "cracked"})
    rig.admin.sync()
    time.sleep(4)
    each(rig.back_up, range(6))
    drained = rig.replicas(rig.space)
    others = [n for n in range(6) if n not in drained]
    data, disk = (lambda n: rig.node(n) / "data"), (lambda n: rig.dir / f"disk-{n}")
    rig.op("drain", "--node", ",".join(map(str, drained)), "--timeout", 200)
    rig.op("down")
    for n in range(6):
        shutil.rmtree(data(n))
    each(rig.restore, range(6))
    each(rig.start, others)
    say(said(rig.confirm(others[0])))
    for n in [] if CONTROL else drained:
        data(n).rename(disk(n))
        data(n).mkdir()
    nodes = serve(rig, drained)
    rig.serving(6, 60)
    say(said(rig.op("status", allow=ANY), 1100))
    if "--remove" in sys.argv:
        say(said(rig.op("remove", "--node", ",".join(map(str, drained)), "--timeout", 60, allow=ANY)))
        until(lambda: all(node.poll() is not None for node in nodes), 20)
        for n, node in zip(drained, nodes):
            say(f"node {n}: exit {node.poll()}: {rig.log(n)}")
            node.terminate()
            node.wait()
            if not CONTROL:
                shutil.rmtree(data(n))
                disk(n).rename(data(n))
        serve(rig, drained)
        time.sleep(20)
        say([rig.log(n) for n in drained])
    sync = reader.try_sync(40)
    has = "cracked" in reader.shows("survey")
    need(not CONTROL or sync.returncode == 0, "the control's sync failed")
    verdict(has or sync.returncode != 0, f"the tablet was told {said(sync)!r}, and {'has' if has else 'lacks'} the report")
