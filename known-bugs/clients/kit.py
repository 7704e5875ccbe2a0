"""What the clients' scripts share: rot in a chosen row, a faulty disk for one process (disk.c, needs cc), and Apps.java."""
import os, random, socket, sqlite3, subprocess, sys, threading, time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *
from rig import SCRATCH

HERE = Path(__file__).resolve().parent
ENV.setdefault("BLINDRELAY_JAVA_OPTS", "-Xmx512m")


def rows(device, table):
    """(key, stored value) of a closed device, read without touching the file."""
    db = sqlite3.connect(f"file:{device.home / 'store.db'}?immutable=1", uri=True)
    try:
        return db.execute(f"SELECT k, v FROM {table} ORDER BY k").fetchall()
    finally:
        db.close()


def rot(device, value):
    """Flips one bit of store.db, within this stored value."""
    path = device.home / "store.db"
    data = bytearray(path.read_bytes())
    at = data.find(value[:24])
    need(at >= 0, "the row is not in the file")
    while at >= 0:
        data[at + 20] ^= 1
        at = data.find(value[:24], at + 1)
    path.write_bytes(data)


def disk(home, **settings):
    shim = Path(SCRATCH.name) / "disk.so"
    if not shim.exists():
        need(subprocess.run(["cc", "-O1", "-w", "-shared", "-fPIC", "-o", shim, HERE / "disk.c", "-ldl"]).returncode == 0, "cannot build disk.c")
    Path(f"{home}.faults").unlink(missing_ok=True)
    return {"LD_PRELOAD": str(shim), "DISK_DIR": str(home.resolve()), "DISK_LOG": f"{home}.faults",
            **{"DISK_" + key.upper(): str(value) for key, value in settings.items()}}


def faults(home):
    log = Path(f"{home}.faults")
    return log.read_text().splitlines() if log.exists() else []


def photo(rig, size, name="photo"):
    path = rig.dir / name
    path.write_bytes(random.randbytes(size))
    return path


def attachment(device, doc, name, *options):
    """The attachment's bytes, or the error's text."""
    done = subprocess.run([device.cli, "--home", device.home, "doc", "attachment", device.rig.space, doc, name, *options], env=ENV, capture_output=True)
    return done.stdout if done.returncode == 0 else " ".join(done.stderr.decode(errors="replace").split())


def said(done):
    return f"exit {done.returncode}: " + " ".join((done.stdout + " " + done.stderr).split())[:600]


class Relay:
    """Passes TCP from a port of its own to one on loopback, at most `rate` bytes a second each way."""

    def __init__(self, to_port, rate=None):
        self.to_port, self.rate, self.up, self.down, self.frozen, self.links = to_port, rate, 0, 0, False, 0
        self.server = socket.socket()
        self.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.server.bind(("127.0.0.1", 0))
        self.server.listen(64)
        self.port = self.server.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.server.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.to_port))
            except OSError:
                near.close()
                continue
            self.links += 1
            threading.Thread(target=self.pump, args=(near, far, "up"), daemon=True).start()
            threading.Thread(target=self.pump, args=(far, near, "down"), daemon=True).start()

    def pump(self, source, sink, way):
        try:
            while data := source.recv(min(4096, self.rate // 4) if self.rate else 65536):
                while self.frozen:
                    time.sleep(0.05)
                sink.sendall(data)
                setattr(self, way, getattr(self, way) + len(data))
                if self.rate:
                    time.sleep(len(data) / self.rate)
        except OSError:
            pass
        while self.frozen:
            time.sleep(0.05)
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def behind_relays(rig, rate=None):
    """A cluster.json whose addresses lead to the same nodes through relays, and those relays."""
    cluster = json.loads((rig.cluster / "cluster.json").read_text())
    relays = [Relay(int(node["address"].split(":")[1]), rate) for node in cluster["nodes"]]
    for node, relay in zip(cluster["nodes"], relays):
        node["address"] = f"127.0.0.1:{relay.port}"
    path = rig.dir / f"cluster-{relays[0].port}.json"
    path.write_text(json.dumps(cluster))
    return path, relays
