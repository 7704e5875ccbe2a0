"""operator-1. The first nodes are backed up and replaced, and their successors are backed up. All stores are lost. The first
nodes are restored and confirmed without the successors, and ack an edit. They are down while the successors are restored, and confirmed from another
copy of the cluster's folder. A reader must get the edit, or not be told that it is up to date.

Control: both are confirmed from one copy.
"""
import shutil
import time

from rig import ANY, CONTROL, Rig, said, verdict

with Rig() as rig:
    writer, reader = rig.crew(writer="writer", reader="reader")
    rig.back_up()
    rig.operate("add", "--nodes", 3, "--no-wait")
    rig.operate("remove", "--node", "0,1,2", "--timeout", 250)
    rig.back_up(range(3, 6))
    rig.operate("down")
    copy = rig.cluster if CONTROL else shutil.copytree(rig.cluster, rig.dir / "copy", ignore=shutil.ignore_patterns("node-*"))
    folders = [rig.dir / f"first-{n}" for n in range(3)]
    for n, folder in enumerate(folders):
        rig.restore(n, folder)
    first = [rig.serve(folder) for folder in folders]
    time.sleep(15)
    rig.confirm(folders[0], "--administrator", rig.admin.id(), "--without", "3,4,5", "--operator-key", copy / "operator.key")
    rig.admin.sync()
    writer.put("survey", {"hull": "cracked"})
    writer.sync()
    for node in first:
        node.terminate()
        node.wait()
    for n in range(3, 6):
        shutil.rmtree(rig.node(n) / "data")
        rig.restore(n)
        rig.serve(rig.node(n))
    time.sleep(10)
    print(said(rig.confirm(rig.node(3), "--operator-key", rig.cluster / "operator.key", allow=ANY)))
    reader("org", "connect", rig.map)
    sync, has = reader.try_sync(70), "cracked" in reader.shows("survey")
    verdict(has or sync.returncode != 0, f"has the edit: {has}; the reader was told {said(sync)!r}")
