"""What the scripts here share."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd() / "known-bugs/tape"))
import tapelib, rig
from tapelib import *


class World:
    """Three nodes and an administrator, in a folder that goes at the end."""

    def __init__(self, jvm, nodes=4, size=3):
        self.dir, self.size, self.port, self.count = Path(tempfile.mkdtemp(dir=SCRATCH.name)), size, free_ports(), 0
        self.cli = CLI if nodes == 4 else released(COMMITS[nodes])
        self.admin = jvm.found(self.dir / "admin", True)
        (self.dir / "org.json").write_text(self.admin.organizationJson().go())
        atexit.register(self.down)
        run("cluster", "up", "--dir", self.dir / "c", "--nodes", size, "--org", self.dir / "org.json", "--base-port", self.port, cli=self.cli)
        self.map = (self.dir / "c/cluster.json").read_text()
        self.admin.connect(self.map).go()

    def down(self):
        subprocess.run([self.cli, "cluster", "down", "--dir", self.dir / "c"], capture_output=True)

    def up(self):
        self.cli = CLI
        run("cluster", "up", "--dir", self.dir / "c")

    def back_up(self):
        time.sleep(3)  # For the third replica.
        for n in range(self.size):
            run("backup", "create", "--dir", self.dir / f"c/node-{n}", "--to", self.dir / f"backup-{n}", cli=self.cli)

    def restore(self):
        self.down()
        for n in range(self.size):
            shutil.rmtree(self.dir / f"c/node-{n}/data")
            run("backup", "restore", "--dir", self.dir / f"c/node-{n}", "--from", self.dir / f"backup-{n}")
        run("backup", "confirm", "--dir", self.dir / "c/node-0")
        self.up()

    def file(self):
        self.count += 1
        return self.dir / f"stick{self.count}_"

    def meet(self, caller, server):
        self.count += 1
        serving = server.servePeers(port := self.port + 50 + self.count % 40).go(keep="serving")
        try:
            return caller.syncWithPeer(f"127.0.0.1:{port}", 20000).go()
        finally:
            time.sleep(0.05)
            serving.close().go()

    def crew(self, jvm, *names):
        """Writers of a new space called aurora, all up to date."""
        self.admin.createSpace("aurora").go()
        devices = [jvm.enrol(self.admin, self.dir / name, True) for name in names]
        for name in names:
            self.admin.space("aurora").add(name, "WRITER").go()
        sync(self.admin, *devices)
        return devices


def sync(*devices):
    for d in devices:
        result = d.sync(60000).go()
        need(result["asOf"], f"a sync failed: {result}")


def survey(d):
    return d.space("aurora").document("survey")


def documents(d):
    return d.space("aurora").documents().go()


def members(d):
    return [m["name"] for m in d.space("aurora").members().go()]
