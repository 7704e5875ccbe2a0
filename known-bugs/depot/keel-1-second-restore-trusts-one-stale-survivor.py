"""Five nodes are restored and confirmed. Node 4 is down while a setting is changed. The other four are lost again, and come from the same backups.
Node 4 alone vouches for them. A second operator's folder then changes the setting again. The first folder must show that, or say that it cannot.
--control leaves the first restore out, so that the four wait for 'backup confirm'."""
from lab import *

with Lab(nodes=5) as rig:
    laptop = rig.dir / "laptop"

    def from_laptop(*args):
        return run("cluster", *args, "--dir", laptop, cli=rig.cli).stdout

    rig.back_up(0, 1, 2, 3, 4)
    if not CONTROL:
        rig.burn(0, 1, 2, 3, 4)
        rig.confirm(0)
        rig.op("up")
        rig.admin.sync()
    rig.op("stop", "--node", 4)
    shutil.copytree(rig.cluster, laptop, ignore=shutil.ignore_patterns("node-*"))
    from_laptop("set", "--replace-after", 777)
    from_laptop("status")
    rig.burn(0, 1, 2, 3, folders=True)
    rig.launch(0, 1, 2, 3, 4)
    if not until(lambda: not any((rig.node(n) / "restored").exists() for n in range(4)), 20):
        rig.confirm(0)
    rig.op("set", "--replace-after", 888)
    need("888 s" in rig.shown(), "the second change was not made")
    shown = from_laptop("status")
    verdict("888 s" in shown or "--operator-key" in shown, next(line for line in shown.splitlines() if "silent node" in line))
