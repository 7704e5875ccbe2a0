"""What the scripts here share. They run from a checkout's root, and use its known-bugs/rig.py."""
import sys, os, json, socket, threading, time, random
from pathlib import Path
sys.dont_write_bytecode = True
sys.path[:0] = [str(Path.cwd() / "known-bugs/pages"), str(Path.cwd() / "known-bugs")]
import rig as _rig, served
from served import *

ENV.setdefault("BLINDRELAY_JAVA_OPTS", "-Xmx384m -XX:ActiveProcessorCount=2")


class App(served.App):
    count = 0

    def __init__(self, device, *options, **kw):
        App.count += 1
        super().__init__(device, "--port", device.rig.port + 80 + App.count, *options, **kw)

    def feed(self, token=None, scope=None):
        """All pages after a token: the documents, the last token, and whether any page said `restarted`."""
        found, restarted = [], False
        while True:
            page = self("GET", f"{scope or self.space}/changes" + (f"?token={token}" if token else ""))
            found, token, restarted = found + page["documents"], page["token"], restarted or page["restarted"]
            if not page["more"]:
                return found, token, restarted

    def events(self, timeout=600):
        link = self.send("GET", "events", timeout=timeout)
        try:
            for line in link.getresponse():
                if line.startswith(b"event: "):
                    kind = line[7:].strip().decode()
                elif line.startswith(b"data: ") and line.endswith(b"\n"):
                    yield kind, json.loads(line[6:])
        finally:
            link.close()


class Stream:
    """An open /v1/events. `seen` has (time, kind, data)."""

    def __init__(self, app):
        self.seen, self.ended = [], False
        threading.Thread(target=self._read, args=(app,), daemon=True).start()
        need(until(lambda: self.seen or self.ended, 30), "no first event")

    def _read(self, app):
        try:
            for kind, data in app.events():
                self.seen.append((time.time(), kind, data))
        except NO_ANSWER:
            pass
        self.ended = True

    def of(self, kind, since=0):
        return [data for t, k, data in self.seen if k == kind and t >= since]

    def documents(self, since=0):
        return [(e["space"], d["name"], d["exists"], d["status"]) for e in self.of("changes", since) for d in e["documents"]]
