"""What the operator's scripts share, on top of rig.py."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *
from concurrent.futures import ThreadPoolExecutor

# A shell's background job ignores SIGINT, and so would the commands that these scripts interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)


def each(work, things, at_once=3):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, things))


def until(holds, seconds, pause=0.3):
    end = time.time() + seconds
    while not (got := holds()) and time.time() < end:
        time.sleep(pause)
    return got


def said(done):
    return " ".join((done.stdout + " " + done.stderr).split())[-400:]


class Ops(Rig):
    def op(self, verb, *args, **kw):
        return run("cluster", verb, "--dir", self.cluster, *args, cli=self.cli, **kw)

    def op_start(self, verb, *args):
        return self.spawn([self.cli, "cluster", verb, "--dir", self.cluster, *args])

    def status(self):
        return json.loads(self.op("status", "--json").stdout)

    def map(self, folder=None):
        return json.loads(((folder or self.cluster) / "cluster.json").read_text())

    def backups(self, n):
        return self.dir / "backups" / str(n)

    def back_up(self, *nodes):
        each(lambda n: run("backup", "create", "--dir", self.node(n), "--to", self.backups(n), cli=self.cli), nodes)

    def restore(self, n, *args, **kw):
        return run("backup", "restore", "--dir", self.node(n), "--from", self.backups(n), *args, cli=self.cli, **kw)
