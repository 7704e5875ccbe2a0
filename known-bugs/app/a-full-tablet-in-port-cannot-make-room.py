"""A tablet's disk is full of saved photos, and the office has written since. It is in port. Its user does what the manual says for a
full disk: unfollow a space and free it; then a budget of 0 and a sync. One of those must make room (SAV18).

The small disk is a tmpfs, in a mount namespace of the script's own. Control: the disk is not full.
"""
import json
import os
import shutil
import subprocess
import sys

if "--inside" not in sys.argv:
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv, "--inside"])

from rig import ANY, CONTROL, need, said, settle, verdict
from tally8lib import new_rig

with new_rig() as rig:
    tablet, disk = rig.device("tablet"), rig.dir / "disk"
    rig.admin("space", "create", "board")
    rig.admin("space", "add", "board", "tablet", "--role", "writer")
    disk.mkdir()
    need(not subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", disk]).returncode, "this needs a tmpfs")
    rig.cleanup.callback(subprocess.run, ["umount", "-l", disk])
    tablet.home = shutil.move(tablet.home, disk / "tablet")
    rig.admin.put("survey", {})
    for n in range(2):
        rig.admin.doc("attach", "survey", f"film-{n}", rig.file(os.urandom(15_000_000)))
    settle(rig.admin, tablet)
    if not CONTROL:
        with open(disk / "other-files", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 25_000_000)
    lines = "".join(json.dumps({"name": f"notice-{n}", "value": {"text": os.urandom(100_000).hex()}}) + "\n" for n in range(40))
    rig.admin("import", "board", rig.file(lines))
    rig.admin.sync()
    before = shutil.disk_usage(disk).free
    for command in ["sync", "--timeout", 20], ["space", "unfollow", rig.space], ["space", "unfollow", rig.space, "--free"], ["attachments", "budget", "0"], ["sync", "--timeout", 20]:
        done = tablet(*command, allow=ANY)
        print(*command, f"-> exit {done.returncode}, {shutil.disk_usage(disk).free >> 20} MB free:", said(done))
    freed = shutil.disk_usage(disk).free - before
    verdict(freed > 20_000_000, f"{freed >> 20} MB were freed")
