"""What the tally8 scripts share. With --old, everything runs on 0.6.0."""
import contextlib
import sqlite3
import sys
import time
import uuid

from rig import Rig, need, until
from rig.api import App
from rig.programs import CLI
from rig.releases import released

LAN = "127.0.0.1"


def new_rig():
    return Rig(cli=released("0.6.0") if "--old" in sys.argv else CLI)


def uuid7(seconds=None):
    millis = f"{int((seconds or time.time()) * 1000):012x}"
    return f"{millis[:8]}-{millis[8:]}-7{str(uuid.uuid4())[15:]}"


class Tablet(App):
    """An app with more options, or another environment."""

    def __init__(self, device, *options, env={}):
        self.options, self.env = options, env
        super().__init__(device)

    def start(self):
        self.is_online, log = False, self.device.rig.new_path()
        self.page.unlink(missing_ok=True)
        with open(log, "w") as out:
            self.process = self.device.start("app", "--no-open", "--offline", "--port", self.port, *self.options, stdout=out, stderr=out, env=self.env)
        until(lambda: self.page.exists() or self.process.poll() is not None, 120)
        need(self.page.exists(), "the app did not start: " + log.read_text()[-300:])
        self.token = self.page.with_name("header").read_text().strip().split(": ", 1)[1]


def meet(host, guest):
    """The host is the one that listens. No node may be up."""
    app = Tablet(host, "--nearby", LAN)
    guest("sync", "--nearby", LAN)
    app.stop()


def bodies(device):
    with contextlib.closing(sqlite3.connect(device.home / "store.db")) as db:
        return dict(db.execute("select k, v from bodies"))


def rot(device, value):
    """Flips one bit of a row's value, in the file of a closed device."""
    data = bytearray((device.home / "store.db").read_bytes())
    need(data.count(value) == 1, "the row is not in one place in store.db")
    data[data.index(value) + len(value) // 2] ^= 1
    with open(device.home / "store.db", "r+b") as file:
        file.write(data)
