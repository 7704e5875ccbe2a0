#!/usr/bin/env python3
"""bowsprit-3. A report is saved. All three hosts are then set up again from copies of the nodes' folders that never ran, with
`data/` as a link to a new disk. The nodes start a few seconds before the disks are mounted. Nobody has said that the cluster
is new, so no tablet may be told that it is up to date without the report.

--control mounts the disks first.
"""
from bowspritlib import *


class Copied(Ops):
    def start_cluster(self):
        self.op("init", "--org", self.dir / "org.json", *[word for n in ALL for word in ("--host", self.host(n))])
        self.put_back = [self.backup(self.node(n)) for n in ALL]
        self.op("up")


with Copied(cli=NEW) as rig:
    reader = add_reader(rig)
    reader.sync()
    rig.admin.put("survey", {"hull": "cracked"})
    rig.admin.sync()
    rig.op("down")
    reboot(rig, *ALL)
    mount = lambda: [(rig.dir / f"disk-{n}").mkdir(exist_ok=True) for n in ALL]
    for n in ALL:
        rig.put_back[n]()
        (rig.node(n) / "data").symlink_to(rig.dir / f"disk-{n}")
    if CONTROL:
        mount()
    serve(rig, ALL)
    time.sleep(8)
    mount()
    rig.serving(3, 25)
    say(said(rig.op("status", allow=ANY), 700))
    sync = reader.try_sync(25)
    has = "cracked" in reader.shows("survey")
    verdict(has or sync.returncode != 0, f"the tablet was told {said(sync)!r}, and {'has' if has else 'lacks'} the report")
