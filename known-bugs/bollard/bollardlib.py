"""What the bollard scripts share."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/gangway")
from gangwaylib import *
COMMITS[40] = "629add77"
PASS = ENV["BLINDRELAY_PASSPHRASE"]


def attempt(f):
    try:
        return f()
    except Failed as e:
        return f"FAILED {e}"


def spaces(d):
    return len(d.spaces().go())


def recovery_key(w, jvm):
    key = jvm["Device"].recover(w.dir / "key", None, (w.dir / "admin.recovery").read_text(), True).go(keep="key")
    key.connect(w.map).go()
    sync(key)
    return key


def said(done):
    return f"exit {done.returncode}: " + " ".join((done.stdout + " " + done.stderr).split())[-300:]


class Office(World):
    """Its devices are locked by the passphrase, so that the command line can open them too."""

    def __init__(self, jvm):
        self.jvm, found = jvm, jvm.found
        jvm.found = lambda home, fast: found(home, fast, PASS)
        super().__init__(jvm)

    def enrol(self, name, by=None):
        return self.jvm.enrol(by or self.admin, self.dir / name, True, PASS)

    def command(self, d, *args, **kw):
        d.close().go()
        try:
            return run("--home", d.on, *args, **kw)
        finally:
            self.jvm.open(Path(d.on), True, PASS)

    def issue(self, d, space, doc):
        (path := self.file()).write_text(self.command(d, "doc", "issue", space, doc).stdout)
        return path

    def public_file(self, d=None):
        done = self.command(d or self.admin, "org", "show")
        (path := self.file()).write_text(done.stdout)
        return path, done.stderr.strip()


def sign(d, space, doc, value='{"hull": "sound"}'):
    doc = d.space(space).document(doc)
    doc.put(value).go()
    doc.signOffs().sign(doc.heads(), "checked").go()


def verify(report, public, **kw):
    return run("doc", "verify", report, "--org", public, allow=ANY, **kw)
