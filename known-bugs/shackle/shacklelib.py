"""The checkout's rig and browser driver. Run the scripts from a checkout's root."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path[:0] = [str(Path.cwd() / "known-bugs"), str(Path.cwd() / "known-bugs/screen")]
import rig as _rig, pages as _pages
from pages import *


def upgrade(rig, *devices):
    rig.stop_cluster()
    rig.cli = CLI
    rig.start_cluster()
    for d in devices:
        d.cli = CLI


def said(done):
    return " ".join((done.stdout + " " + done.stderr).split())


def review(d, doc):
    return json.loads(d("doc", "review", d.rig.space, doc, "--json").stdout)


def sign(d, doc):
    return d("doc", "sign", d.rig.space, doc, review(d, doc)["version"], "--reason", "checked")


def hand(giver, taker):
    """Passes work at sea, in a file."""
    file = giver.rig.dir / f"work-{time.monotonic_ns()}"
    giver("file", "write", file)
    taker("file", "read", file)


def set_to(path, value):
    return [{"op": "add", "path": path, "value": value}]


def splice(path, at, insert, delete=0):
    return [{"op": "splice", "path": path, "at": at, "delete": delete, "insert": insert}]


def inc(path, by=1):
    return [{"op": "increment", "path": path, "by": by}]


def stop(app):
    app.process.terminate()
    app.process.wait(60)
