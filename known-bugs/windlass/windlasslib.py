"""What windlass's scripts share."""
import sys, os
from pathlib import Path
sys.dont_write_bytecode = True
TOP = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(TOP / "known-bugs" / each) for each in ("pages", "drydock", "")]
import served
from drydocklib import *

ENV["BLINDRELAY_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
OLD = Path(subprocess.check_output([TOP / "release/earlier", "629add77"], text=True, stderr=subprocess.DEVNULL).split()[-1])


class Tablet(served.Tablet):
    count = 0

    def __init__(self, device):
        Tablet.count += 1
        super().__init__(device, "--no-open", "--offline", "--port", device.rig.port + 70 + Tablet.count % 28, heap="384m -XX:ActiveProcessorCount=2")


def review(d, doc, space="aurora"):
    return json.loads(d("doc", "review", space, doc, "--json").stdout)


def sign(d, doc, space="aurora", **kw):
    return d("doc", "sign", space, doc, review(d, doc, space)["version"], "--reason", "checked", **kw)


def save(rig, name, done):
    (rig.dir / name).write_text(done.stdout)
    return rig.dir / name


def export(d, doc, name, space="aurora"):
    with open(d.rig.dir / name, "wb") as out:
        done = subprocess.run([d.cli, "--home", d.home, "doc", "export", space, doc], env=ENV, stdout=out, stderr=subprocess.PIPE)
    return d.rig.dir / name if done.returncode == 0 else None
