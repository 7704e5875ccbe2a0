"""What the fid scripts share."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs")
from rig import *

ENV.setdefault("BLINDRELAY_JAVA_OPTS", "-Xmx384m -XX:ActiveProcessorCount=2")


def old():
    return released("629add77")


def under_test():
    """With --old, a script runs wholly on 0.4.0."""
    return old() if "--old" in sys.argv else CLI


def upgrade(rig, *devices):
    rig.stop_cluster()
    rig.cli = CLI
    rig.start_cluster()
    for d in devices:
        d.cli = CLI


def said(done):
    return f"exit {done.returncode}: " + " ".join((done.stdout + " " + done.stderr).split())[-400:]


def review(d, doc, space="aurora"):
    return json.loads(d("doc", "review", space, doc, "--json").stdout)


def sign(d, doc, space="aurora", **kw):
    return d("doc", "sign", space, doc, review(d, doc, space)["version"], "--reason", "checked", **kw)


def conflicts(d, doc):
    return " ".join(d("doc", "conflicts", "aurora", doc).stdout.split())


def inc(by, path="/n"):
    return [{"op": "increment", "path": path, "by": by}]


def put(value, path="/n"):
    return [{"op": "add", "path": path, "value": value}]


import http.client


class App:
    def __init__(self, device):
        self.device = device

    def __enter__(self):
        folder = self.device.home / "app"
        self.process = self.device.start("app")
        for _ in range(600):
            try:
                self.host = (folder / "url").read_text().strip().split("//")[1]
                self.auth = dict([(folder / "header").read_text().strip().split(": ")])
                if self("GET", "status")[0] == 200:
                    return self
            except (OSError, ValueError, IndexError):
                pass
            time.sleep(.1)
        need(False, "the app did not start")

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()

    def __call__(self, method, path, body=None):
        link = http.client.HTTPConnection(self.host, timeout=60)
        link.request(method, "/v1/" + path, None if body is None else json.dumps(body), self.auth)
        answer = link.getresponse()
        return answer.status, json.loads(answer.read())
