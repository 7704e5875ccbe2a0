"""What the hatch scripts share."""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "album"))
from album import *
import rig as _rig, http.client, sqlite3


def seal(rig, device):
    """Seals the device's edits, as a meeting or a broken sync would. Returns the bundle's row."""
    before = rows(device, "bodies")
    device("file", "write", rig.dir / "sealed")
    (rig.dir / "sealed").unlink()
    new = [value for key, value in rows(device, "bodies").items() if key not in before]
    need(len(new) == 1, f"sealing made {len(new)} items")
    return new[0]


def pages(device):
    """The pages of unsealed edits, in order."""
    return [value for key, value in sorted(rows(device, "private").items()) if key.startswith(b"up")]


def salvage(device):
    done = device("device", "salvage", allow=ANY)
    print("The salvage:", (done.stdout + done.stderr)[:1500])
    return done.stdout + done.stderr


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
