"""What the gimbal scripts share. They run from a checkout's root. LAUNCHER names another build to test."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/hatch")
from hatchlib import *

NEW = Path(os.environ.get("LAUNCHER", CLI))


def said(done):
    return f"exit {done.returncode}: " + " ".join((done.stdout + " " + done.stderr).split())[-500:]


def set_to(device, name, pointer, value):
    device.edit(name, [{"op": "add", "path": pointer, "value": value}])


def write_file(device, *flags):
    file = Path(tempfile.mkdtemp(dir=device.rig.dir)) / "work"
    device("file", "write", file, *flags)
    return file


def carry(giver, taker, *flags):
    return taker("file", "read", write_file(giver, *flags))


def call(device, *calls):
    """Starts the app, offline, for these calls on documents. Returns the last one's status and answer."""
    quiet = Device(device.rig, device.name)
    quiet.home = device.home
    quiet.start = lambda *args: device.start(*args, "--offline", "--no-open", "--port", device.rig.port + 60)
    with App(quiet) as app:
        return [app(method, f"spaces/{device.rig.space}/documents/{path}", *body) for method, path, *body in calls][-1]


def upgrade(rig, *devices):
    rig.stop_cluster()
    rig.cli = NEW
    for device in devices:
        device.cli = NEW
    run("cluster", "up", "--dir", rig.cluster, cli=NEW)


def rot_a_chunk(device):
    chunks = max((file for file in device.home.rglob("*") if file.is_file()), key=lambda file: file.stat().st_size)
    flip(chunks, chunks.stat().st_size // 2)
