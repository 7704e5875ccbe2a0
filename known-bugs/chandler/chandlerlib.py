"""What the chandler scripts share. With --old a script runs on 0.4.0 alone."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *


def old():
    return released("629add77")


def under_test():
    return old() if "--old" in sys.argv else CLI


def said(done):
    return " ".join((done.stdout + " " + done.stderr).split())[-500:]


class Ops(Rig):
    def op(self, verb, *args, **kw):
        return run("cluster", verb, "--dir", self.cluster, *args, cli=self.cli, **kw)

    def backups(self, verb, n):
        where = {"create": ["--to", self.dir / f"backup-{n}"], "restore": ["--from", self.dir / f"backup-{n}"]}
        return run("backup", verb, "--dir", self.node(n), *where.get(verb, []), cli=self.cli)
