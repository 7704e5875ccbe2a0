"""bilge-3. One node's disk is below its reserve, so that it refuses uploads; it still votes. A report with a 20 MB photo is erased,
and the erasure is saved. The photo's bytes must leave every node (the other two purge within seconds).

Node 0's data/ is a tmpfs, in a mount namespace of this script's own. Control: it has room.
"""
import os
import shutil
import subprocess
import sys
import time

if "BILGE_NS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "BILGE_NS": "1"})

from bilgelib import attach, erase, stored_bytes
from rig import ANY, CONTROL, Rig, need, said, until, verdict

with Rig() as rig:
    writer, reader = rig.crew(writer="writer", reader="reader")
    reader("attachments", "policy", rig.space, "--set", "on_demand")
    disk = rig.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "none", disk], check=True)
    rig.cleanup.callback(subprocess.run, ["umount", "-l", disk])
    rig.operate("down")
    shutil.move(rig.node(0) / "data", disk / "data")
    (rig.node(0) / "data").symlink_to(disk / "data")
    rig.operate("up")
    writer.put("medical", {"name": "a cook"})
    scan = attach(writer, "medical", "scan", 20_000_000)
    writer.sync()
    reader.sync()
    rig.admin.sync()
    sizes = lambda: [stored_bytes(rig.node(n) / "data") for n in range(3)]
    need(until(lambda: min(sizes()) > 20_000_000, 30), "a node lacks the photo")
    if not CONTROL:  # 190 MB stay free, of a reserve of 215.
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - 200_000_000), disk / "other"], check=True)
        time.sleep(5)
    erase(rig, "medical")
    rig.admin.sync()
    need(until(lambda: max(sizes()[1:]) < 1_000_000, 60), "the other nodes did not purge")
    gone = until(lambda: sizes()[0] < 1_000_000, int(os.environ.get("WAIT", 90)), 1)
    print(rig.operate("status", allow=ANY).stdout)
    seen = f"bytes in the segments: {sizes()}; node 0 has the erasure's copy: {(rig.node(0) / 'erasures').exists()}"
    seen += f"; a tablet that has not synced still fetches the photo: {reader.doc('attachment', 'medical', 'scan', '--fetch', allow=ANY).stdout == scan}"
    if not gone:
        (disk / "other").unlink()
        seen += f"; it goes once there is room: {until(lambda: sizes()[0] < 1_000_000, 60)}"
    verdict(gone, seen)
