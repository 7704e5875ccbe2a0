#!/usr/bin/env python3
"""Two nodes start once with their disks not mounted, and serve again once those are mounted (vault-11). Later the mounts fail again.
The stores that the first mishap left under the mount points must not displace the good backups (ballast-2).

--control empties the mount points before the disks are mounted.
"""
from davitlib import *

with Ops() as rig:
    def mount(now, away):
        for n in range(2):
            data = rig.node(n) / "data"
            data.rename(rig.dir / f"{away}-{n}")
            (rig.dir / f"{now}-{n}").mkdir(exist_ok=True)
            (rig.dir / f"{now}-{n}").rename(data)

    rig.admin.sync()
    rig.stop_cluster()
    mount("bare", "disk")
    rig.start(0, 1, 2)
    need(until(lambda: "put back any newer disk" in rig.op("status").stdout, 40), "the status does not ask for the disks")
    rig.stop_cluster()
    mount("disk", "bare")
    for n in range(2 * CONTROL):
        shutil.rmtree(rig.dir / f"bare-{n}")
    rig.start(0, 1, 2)
    need(rig.serving(3, 60), "the disks are back, and yet: " + said(rig.op("status")))
    rig.admin.put("survey", {"hull": "cracked"})
    rig.admin.sync()
    backup = ["backup", "create", "--dir", rig.node(0), "--to", rig.dir / "backups", "--keep", 2]
    say(said(run(*backup)))
    rig.stop_cluster()
    mount("bare", "disk")
    rig.start(0, 1, 2)
    need(until(lambda: "put back any newer disk" in rig.op("status").stdout, 20), "no wait: " + said(rig.op("status")))
    made = [run(*backup, allow=ANY) for _ in range(2)]
    verdict(made[-1].returncode != 0, f"backup of the empty store: {said(made[-1])}; left: {said(run('backup', 'list', '--from', rig.dir / 'backups', allow=ANY))}")
