"""What the scripts of the open bugs share: small helpers, and a device that runs `blindrelay app`."""
import http.client, sys, threading, urllib.parse
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

HERE = Path(__file__).resolve().parent


def until(holds, seconds, step=0.1):
    end = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(step)
    return True


def splice(at, insert="", delete=0, path="/notes"):
    return {"op": "splice", "path": path, "at": at, "delete": delete, "insert": insert}


def set_to(path, value):
    return {"op": "add", "path": path, "value": value}


def report(device, *flags, timeout=30, **kw):
    """The result of one sync, whether or not it got anywhere."""
    done = device("sync", "--json", "--timeout", timeout, *flags, allow=ANY, **kw)
    need(done.stdout.startswith("{"), "the sync gave no result: " + done.stderr[-300:])
    return json.loads(done.stdout)


def program(name, *args, options=(), **kw):
    """The output of a one-file Java program in this folder, which must succeed."""
    done = java(HERE / name, *args, options=("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", *options), **kw)
    need(done.returncode == 0, f"{name} failed: {done.stderr[-900:]}")
    return done.stdout.strip()


def decided_map(rig, node):
    file = rig.node(node) / "membership.json"
    return json.loads(file.read_text())["map"] if file.exists() else {"version": 1, "partitions": []}


def is_moving(rig, node):
    return any("from" in partition for partition in decided_map(rig, node)["partitions"])


class App:
    """It starts offline, so that it meets others only in `meet`."""

    def __init__(self, device, *options):
        self.device, self.log = device, device.rig.dir / f"{device.name}.log"
        self.start("--offline", *options)

    def start(self, *options):
        folder = self.device.home / "app"
        (folder / "open.html").unlink(missing_ok=True)
        with open(self.log, "a") as log:
            self.process = self.device.start("app", "--no-open", *options, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                             env={"BLINDRELAY_JAVA_OPTS": "-Xmx128m -XX:+UseSerialGC"})
        until(lambda: (folder / "open.html").exists() or self.process.poll() is not None, 120)
        need((folder / "open.html").exists(), "the app did not start: " + self.log.read_text()[-300:])
        self.page = (folder / "open.html").as_uri()
        self.token = (folder / "header").read_text().strip().split(": ", 1)[1]
        self.url = urllib.parse.urlparse((folder / "url").read_text().strip())

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait(60)

    def call(self, method, path, body=None):
        link = http.client.HTTPConnection(self.url.hostname, self.url.port, timeout=120)
        try:
            link.request(method, "/v1/" + path, None if body is None else json.dumps(body), {"Authorization": self.token})
            answer = link.getresponse()
            return answer.status, json.loads(answer.read())
        finally:
            link.close()

    def __call__(self, method, path, body=None):
        status, answer = self.call(method, path, body)
        need(status == 200, f"{method} {path}: {status} {answer}")
        return answer

    def doc(self, rest="", name="survey"):
        return f"spaces/{self.device.rig.space}/documents/{name}{rest}"

    def get(self):
        return self("GET", self.doc())

    def notes(self):
        return self.get()["value"]["notes"]

    def edit(self, *patch):
        return self("POST", self.doc("/edits"), {"patch": list(patch)})["change"]

    def choose(self, words):
        """Settles the one conflict with the outcome that has these words."""
        conflicts = self.get()["conflicts"]
        need(len(conflicts) == 1, f"not one conflict: {conflicts}")
        fits = [i for i, outcome in enumerate(conflicts[0]["values"]) if words in str(outcome["value"])]
        need(fits, f"no outcome has {words!r}: {conflicts}")
        return self("POST", self.doc("/resolve"), {"conflict": conflicts[0]["id"], "choice": fits[-1]})["change"]

    def sync(self):
        """Goes online for one sync."""
        self("PUT", "online", {"online": True})
        answer = self("POST", "sync", {"timeout_s": 100})
        self("PUT", "online", {"online": False})
        need(answer["up_to_date"] or answer["current_as_of"], f"the sync failed: {answer}")


def meet(*apps):
    for app in apps + apps[:-1]:
        app.sync()


def survey(**fields):
    return {"title": "Annual survey", "vessel": "MV Aurora", "date": "2027-01-05", "hull": {}, "safety": {},
            "notes": "Bow sound.", "findings": [], **fields}


def two_apps(rig, **fields):
    """Two devices' apps, which both have the survey."""
    rig.admin.put("survey", survey(**fields))
    return App(rig.device("ada")), App(rig.admin)
