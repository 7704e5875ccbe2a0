"""A device, driven through its commands."""
import json
import time

from .outcome import need
from .programs import ANY, run, said


class Device:
    """Its documents are in the rig's space."""

    def __init__(self, rig, name):
        self.rig, self.name, self.home, self.cli = rig, name, rig.dir / name, rig.cli

    def __call__(self, *args, **kw):
        return run("--home", self.home, *args, cli=self.cli, **kw)

    def ask(self, *args, **kw):
        """A command's answer in JSON."""
        done = self(*args, "--json", **kw)
        need(done.stdout, f"{args} gave no answer: {done.stderr[-300:]}")
        return json.loads(done.stdout)

    def start(self, *args, **kw):
        return self.rig.spawn(self.cli, "--home", self.home, *args, **kw)

    def sync(self):
        return self("sync", "--timeout", 120)

    def try_sync(self, timeout=10):
        return self("sync", "--timeout", timeout, allow=ANY)

    def sync_result(self, timeout):
        """The result of one sync, whether or not it got anywhere."""
        return self.ask("sync", "--timeout", timeout, allow=ANY)

    def doc(self, verb, name, *args, **kw):
        return self("doc", verb, self.rig.space, name, *args, **kw)

    def put(self, name, value, **kw):
        return self.doc("put", name, stdin=json.dumps(value), **kw)

    def edit(self, name, *patch):
        self.doc("edit", name, stdin=json.dumps(patch) + "\n")

    def get(self, name):
        return json.loads(self.doc("get", name).stdout)

    def shows(self, name):
        """The document's text, or nothing if this device cannot show it."""
        return self.doc("get", name, allow=ANY).stdout.strip()

    def status_of(self, name):
        return self.doc("status", name).stdout.strip()

    def id(self):
        return self.ask("status")["device_id"]

    def roles(self):
        return {member["name"]: member["role"] for member in self.ask("space", "members", self.rig.space)}

    def obeys_erase(self, name):
        """Revokes it with --erase. Returns whether the document is gone after three syncs, and what was seen."""
        self.rig.admin("org", "revoke", self.name, "--erase")
        self.rig.admin.sync()
        for _ in range(3):
            time.sleep(5)
            last = self.try_sync()
        shown = self.shows(name)
        return not shown, f"it shows {shown or 'nothing'}; {said(last)}"

    def write_file(self, *options):
        file = self.rig.new_path()
        self("file", "write", file, *options)
        return file

    def send_courier(self):
        """A courier takes this device's sync file to the cluster. Returns the file of receipts."""
        receipts = self.rig.new_path()
        run("file", "deliver", self.write_file(), "--cluster", self.rig.map, "--receipts", receipts, cli=self.rig.cli)
        return receipts


def settle(*devices):
    """Syncs devices, or apps, until each has the others' work."""
    for device in devices + devices[:-1]:
        device.sync()


def hand(giver, taker, *options, **kw):
    """At sea: one device writes a sync file, and another reads it."""
    taker("file", "read", giver.write_file(*options), **kw)


def set_to(path, value):
    return {"op": "add", "path": path, "value": value}


def splice(path, at, delete, insert=""):
    return {"op": "splice", "path": path, "at": at, "delete": delete, "insert": insert}
