"""Earlier releases, built from this repository's history, and the upgrade from them."""
from pathlib import Path

from .programs import CLI, ROOT, run

_COMMITS = {"0.2.0": "f9c3d0b0", "0.4.0": "629add77", "0.5.0": "65d4d66a"}


def released(version):
    """That release's launcher."""
    return Path(run(_COMMITS[version], cli=ROOT / "release/earlier", timeout=900).stdout.strip())


def upgrade(rig, *devices, nodes=None):
    """Stops all nodes, and starts them, or these, with this release. It does not run beside 0.4.0 or earlier."""
    rig.operate("down")
    for each in rig, *devices:
        each.cli = CLI
    if nodes:
        rig.start(*nodes)
    else:
        rig.operate("up")
