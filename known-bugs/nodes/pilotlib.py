"""A mirror, and the manual's steps for leaving a host, for the rig."""
import json
import os
import time
from datetime import datetime

from rig import ANY, need, said, until
from rig.programs import run


class Mirror:
    """It is admitted by the rig's administrator, and runs."""

    def __init__(self, rig, name="mirror", start=True):
        self.rig, self.dir, self.process = rig, rig.dir / name, None
        self.log = rig.dir / f"{name}.log"
        self.key = self("init").stdout.strip()
        self.admit()
        if start:
            self.start()

    def __call__(self, verb, *args, **kw):
        return run("mirror", verb, "--dir", self.dir, *args, **kw)

    def admit(self, by=None):
        (self.dir / "admission.json").write_text((by or self.rig.admin)("org", "admit-mirror", self.key).stdout)

    def start(self):
        with open(self.log, "a") as out:
            self.process = self.rig.spawn(self.rig.admin.cli, "mirror", "run", "--dir", self.dir, stdout=out, stderr=out)

    def stop(self, kill=False):
        self.process.kill() if kill else self.process.terminate()
        self.process.wait(60)

    def status(self):
        return json.loads(self("status", "--json", allow=ANY).stdout)

    def is_current_as_of(self, moment):
        as_of = self.status().get("current_as_of")
        return bool(as_of) and datetime.fromisoformat(as_of).timestamp() > moment

    def catches_up(self, seconds=90):
        now = time.time()
        return until(lambda: self.is_current_as_of(now), seconds, 2)

    def catch_up(self):
        need(self.catches_up(), f"the mirror did not catch up: {self.status()}")

    def moved(self, folder):
        return self("moved", folder / "cluster.json", allow=ANY)

    def lets_go(self, folder, seconds=90):
        """Whether `mirror moved` came to exit with 0."""
        return until(lambda: self.moved(folder).returncode == 0, seconds, 2)

    def audit(self):
        return self("audit", allow=ANY)

    def found(self, name, offset, administrator=None):
        """Founds and starts three nodes, on the rig's ports from that offset. Returns the cluster's folder."""
        folder = self.rig.dir / name
        hosts = [word for n in range(3) for word in ("--host", f"127.0.0.1:{self.rig.port + offset + n}")]
        self.founding = self("found", "--to", folder, "--administrator", (administrator or self.rig.admin).id(), *hosts)
        self.rig.start_cluster_in(folder)
        return folder


def empty_cluster(rig, name, offset):
    folder = rig.dir / name
    rig.start_cluster_in(folder, "--nodes", 3, "--org", rig.org, "--base-port", rig.port + offset)
    return folder


def with_recovery(rig, device, *args, **kw):
    """A command that takes the recovery file."""
    return device(*args, "--recovery", rig.dir / "admin-recovery-key.json", env={"BLINDRELAY_RECOVERY_CODE": rig.recovery_code}, **kw)


def move(rig, folder, by=None, **kw):
    return with_recovery(rig, by or rig.admin, "org", "move", folder / "cluster.json", **kw)


def erase(rig, name):
    return with_recovery(rig, rig.admin, "erasure", "confirm", rig.space, name, "--yes")


def attach(device, document, name, size):
    """Returns the file's text."""
    content = os.urandom(size // 2).hex()
    device.doc("attach", document, name, device.rig.file(content))
    return content


def fetches(device, document, name):
    return device.doc("attachment", document, name, "--fetch", allow=ANY)


def save(device, name):
    device.put(name, {"hull": "cracked"})
    device.sync()
    need(device.status_of(name) == "saved", "the report was not saved")


def office_shows(rig, name):
    """The administrator follows the space again. Returns the document, and what the sync said."""
    rig.admin.sync()
    rig.admin("space", "follow", rig.space)
    rig.admin.sync()
    synced = rig.admin.sync()
    return rig.admin.shows(name), said(synced)
