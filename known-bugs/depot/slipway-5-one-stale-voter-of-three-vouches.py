"""Of three voters, node 2 is down while a setting is changed. The other two are lost, and come from backups. Node 2 vouches for them.
A second operator's folder then changes the setting again. The first folder must show that, or say that it cannot.
--control: node 2 runs during the first change."""
from lab import *

with Lab() as rig:
    laptop = rig.dir / "laptop"
    shutil.copytree(rig.cluster, laptop, ignore=shutil.ignore_patterns("node-*"))

    def from_laptop(*args):
        return run("cluster", *args, "--dir", laptop, cli=rig.cli).stdout

    rig.back_up(0, 1, 2)
    if not CONTROL:
        rig.op("stop", "--node", 2)
    from_laptop("set", "--replace-after", 777)
    from_laptop("status")
    rig.burn(0, 1, folders=True)
    rig.launch(0, 1, 2)
    if not until(lambda: not any((rig.node(n) / "restored").exists() for n in range(2)), 20):
        rig.confirm(0)
    rig.op("set", "--replace-after", 888)
    need("888 s" in rig.shown(), "the second change was not made")
    shown = from_laptop("status")
    verdict("888 s" in shown or "--operator-key" in shown, next(line for line in shown.splitlines() if "silent node" in line))
