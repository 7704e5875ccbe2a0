"""What the scripts in this folder share."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd() / "known-bugs/vault"))
from vaultlib import *

ENV["BLINDRELAY_JAVA_OPTS"] = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Xmx384m"


def reads(device, doc, word, timeout):
    """Whether a sync is up to date, and whether the device then shows the word."""
    return device.try_sync(timeout).returncode == 0, word in device.shows(doc)


def swap(rig, n, store, put_away_as):
    (rig.node(n) / "data").rename(rig.dir / f"{put_away_as}-{n}")
    if store:
        (rig.dir / f"{store}-{n}").rename(rig.node(n) / "data")
