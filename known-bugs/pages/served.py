"""A device that runs `blindrelay app`, and a caller of its JSON API."""
import contextlib, http.client, sys, threading, urllib.parse
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

NO_ANSWER = (OSError, http.client.HTTPException)


def splice(at, insert="", delete=0, path="/notes"):
    return {"op": "splice", "path": path, "at": at, "delete": delete, "insert": insert}


class App:
    def __init__(self, device, *options, heap="128m"):
        self.device, self.options, self.heap = device, options, heap
        self.space = f"spaces/{device.rig.space}"
        self.log = device.rig.dir / f"{device.name}.log"
        self.start()

    def start(self):
        header = self.device.home / "app/header"
        header.unlink(missing_ok=True)
        with open(self.log, "a") as log:
            self.process = self.device.start("app", *self.options, env={"BLINDRELAY_JAVA_OPTS": f"-Xmx{self.heap}"},
                                             stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        need(until(lambda: header.exists() or self.process.poll() is not None, 120) and header.exists(),
             "the app did not start: " + self.log.read_text()[-300:])
        self.token = header.read_text().strip().split(": ", 1)[1]
        self.port = urllib.parse.urlparse((self.device.home / "app/url").read_text().strip()).port

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait(60)

    def send(self, method, path, body=None, timeout=60):
        """Sends a call, and returns its connection."""
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        data = json.dumps(body).encode() if isinstance(body, (dict, list)) else body
        link.request(method, "/v1/" + path, data, {"Authorization": self.token})
        return link

    def call(self, method, path, body=None, timeout=60):
        """The status, and the answer."""
        link = self.send(method, path, body, timeout)
        try:
            answer = link.getresponse()
            data = answer.read()
        finally:
            link.close()
        return answer.status, json.loads(data) if "application/json" in answer.getheader("Content-Type", "") else data

    def __call__(self, method, path, body=None, timeout=120):
        status, answer = self.call(method, path, body, timeout)
        need(status == 200, f"{method} {path}: {status} {answer}")
        return answer

    def doc(self, name):
        return f"{self.space}/documents/{name}"

    def get(self, name):
        return self("GET", self.doc(name))

    def put(self, name, value):
        return self("PUT", self.doc(name), value)["change"]

    def edit(self, name, *patch, **more):
        return self("POST", self.doc(name) + "/edits", {"patch": list(patch), **more})["change"]

    def try_edit(self, name, *patch, **more):
        return self.call("POST", self.doc(name) + "/edits", {"patch": list(patch), **more})

    def online(self, on):
        self("PUT", "online", {"online": on})

    def sync(self):
        answer = self("POST", "sync", {"timeout_s": 100})
        need(answer["up_to_date"] or answer["current_as_of"], f"the sync failed: {answer}")

    def try_sync(self):
        return self("POST", "sync", {"timeout_s": 20})


def until(holds, seconds, step=0.1):
    end = time.time() + seconds
    while not holds():
        if time.time() > end:
            return False
        time.sleep(step)
    return True


def at_once(count, work):
    """Runs work(i) on so many threads, and returns the results."""
    results = [None] * count

    def one(i):
        results[i] = work(i)
    threads = [threading.Thread(target=one, args=(i,), daemon=True) for i in range(count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results


class SlowCallers:
    """Callers that are part of the way through sending a body, within the API's limits. The app holds what they have sent."""

    def __init__(self, app):
        self.app, self.links = app, []

    def add(self, size, count=1):
        for _ in range(count):
            self.links.append(socket.create_connection(("127.0.0.1", self.app.port), 5))
            self.links[-1].sendall(f"PUT /v1/{self.app.doc('slow')} HTTP/1.1\r\nHost: 127.0.0.1:{self.app.port}\r\n"
                                   f"Authorization: {self.app.token}\r\nContent-Length: 4000000\r\n\r\n".encode() + b" " * size)

    def leave(self, count=1000):
        for _ in range(min(count, len(self.links))):
            self.links.pop().close()


class Tablet(App):
    """An app that is offline but for each call of sync()."""

    def start(self):
        super().start()
        self.online(False)

    def sync(self):
        self.online(True)
        super().sync()
        self.online(False)
