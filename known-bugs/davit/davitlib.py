"""What davit's scripts share, on top of the checkout's known-bugs/rig.py."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd() / "known-bugs"))
import rig as _rig
from rig import *

ENV["BLINDRELAY_JAVA_OPTS"] = "-XX:ActiveProcessorCount=2 -Xmx384m"
if "BASE_PORT" in os.environ:
    _rig.free_ports = lambda: int(os.environ["BASE_PORT"])
T0 = time.time()


def say(*what):
    print(f"{time.time() - T0:4.0f} s", *what, flush=True)


def said(done):
    return f"exit {done.returncode}: " + " ".join((done.stdout + " " + done.stderr).split())[-900:]


def until(holds, seconds):
    end = time.time() + seconds
    while not (got := holds()) and time.time() < end:
        time.sleep(.5)
    return got


class Ops(Rig):
    def op(self, verb, *args, allow=ANY):
        return run("cluster", verb, "--dir", self.cluster, *args, allow=allow)

    def serving(self, count, seconds=40):
        return until(lambda: json.loads(self.op("status", "--json").stdout or "{}").get("serving", 0) >= count, seconds)


class Hosts(Ops):
    """Installed as the manual says: 'cluster init', and each node in a folder outside the cluster's."""

    def start_cluster(self):
        self.running = {}
        self.op("init", "--org", self.dir / "org.json", *[f"--host=127.0.0.1:{self.port + n}" for n in range(self.size)], allow=(0,))
        self.install(*range(self.size))

    def stop_cluster(self):
        pass

    def node(self, n):
        return self.dir / f"host-{n}"

    def install(self, *nodes):
        for n in nodes:
            shutil.rmtree(self.node(n), ignore_errors=True)
            shutil.copytree(self.cluster / f"node-{n}", self.node(n))

    def start(self, *nodes):
        for n in nodes:
            log = open(self.dir / f"log-{n}", "a")
            self.running[n] = self.spawn([CLI, "server", "--dir", self.node(n)], stdout=log, stderr=log)

    def kill(self, *nodes):
        for n in nodes:
            self.running[n].kill()
        for n in nodes:
            self.running[n].wait()
