"""ops-4: if a node's data/ is a link to another disk, the node serves, but no backup can be made or restored."""
from ops import *

with Ops() as rig, tempfile.TemporaryDirectory(dir="/dev/shm") as other:
    rig.admin.put("hull", {"ok": True})
    rig.admin.sync()
    rig.op("stop", "--node", 0)
    if not CONTROL:
        need(os.stat(other).st_dev != os.stat(rig.dir).st_dev, "no second file system")
        shutil.move(rig.node(0) / "data", Path(other) / "data")
        (rig.node(0) / "data").symlink_to(Path(other) / "data")
    rig.op("up")
    made = run("backup", "create", "--dir", rig.node(0), "--to", rig.backups(0), allow=ANY)
    warned = [line for line in (rig.node(0) / "log").read_text().splitlines() if '"info"' not in line and line.startswith("{")]
    rig.stop_cluster()
    verdict(made.returncode == 0, f"exit {made.returncode}, {said(made)}; log: {warned[-1:]}")
