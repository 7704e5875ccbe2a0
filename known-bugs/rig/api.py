"""A device that runs `blindrelay app`, and a caller of its local API."""
import random
import signal
import time
import uuid

from .outcome import need, until
from .programs import call


class App:
    """It starts offline."""

    def __init__(self, device):
        self.device, self.port = device, next(device.rig.app_ports)
        self.page = device.home / "app/open.html"
        self.start()

    def start(self):
        self.is_online = False
        log = self.device.rig.new_path()
        self.page.unlink(missing_ok=True)
        with open(log, "w") as out:
            self.process = self.device.start("app", "--no-open", "--offline", "--port", self.port, stdout=out, stderr=out)
        until(lambda: self.page.exists() or self.process.poll() is not None, 120)
        need(self.page.exists(), "the app did not start: " + log.read_text()[-300:])
        self.token = self.page.with_name("header").read_text().strip().split(": ", 1)[1]

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def call(self, method, path, body=None):
        """The status and the answer."""
        return call(self.port, method, "/v1/" + path, body, {"Authorization": self.token})

    def __call__(self, method, path, body=None):
        status, answer = self.call(method, path, body)
        need(status == 200, f"{method} {path}: {status} {answer}")
        return answer

    def doc(self, name):
        return f"spaces/{self.device.rig.space}/documents/{name}"

    def get(self, name):
        return self("GET", self.doc(name))

    def edit(self, name, *patch, **more):
        """The change's id."""
        return self("POST", self.doc(name) + "/edits", {"patch": patch, **more})["change"]

    def try_edit(self, name, *patch, **more):
        return self.call("POST", self.doc(name) + "/edits", {"patch": patch, **more})

    def set_online(self, online):
        self("PUT", "online", {"online": online})
        self.is_online = online

    def sync(self):
        """If it is offline, it goes online for this one sync."""
        was_online = self.is_online
        self.set_online(True)
        answer = self("POST", "sync", {"timeout_s": 100})
        self.set_online(was_online)
        need(answer["up_to_date"] or answer["current_as_of"], f"the sync failed: {answer}")


def uuid7():
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))
