"""What the stamp scripts share: an upgrade from 0.4.0, sign-offs and conflicts."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs")
from rig import *

ENV.setdefault("BLINDRELAY_JAVA_OPTS", "-Xmx384m -XX:ActiveProcessorCount=2")


def old():
    return released("629add77")


def under_test():
    """With --old, a script runs wholly on 0.4.0."""
    return old() if "--old" in sys.argv else CLI


def upgrade(rig, *devices):
    rig.stop_cluster()
    rig.cli = CLI
    rig.start_cluster()
    for d in devices:
        d.cli = CLI


def said(done):
    return f"exit {done.returncode}: " + " ".join((done.stdout + " " + done.stderr).split())[-400:]


def review(d, doc, space="aurora"):
    return json.loads(d("doc", "review", space, doc, "--json").stdout)


def sign(d, doc, space="aurora", **kw):
    return d("doc", "sign", space, doc, review(d, doc, space)["version"], "--reason", "checked", **kw)


def conflicts(d, doc):
    return " ".join(d("doc", "conflicts", "aurora", doc).stdout.split())


def inc(by, path="/n"):
    return [{"op": "increment", "path": path, "by": by}]


def put(value, path="/n"):
    return [{"op": "add", "path": path, "value": value}]
