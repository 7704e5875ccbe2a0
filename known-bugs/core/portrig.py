"""Three nodes whose links to each other can be slowed. Devices reach them directly."""
import re
from disklib import *
from cutrig import CutRig


def setting(name, default):
    return type(default)(os.environ.get(name, default))


class PortRig(CutRig):
    def start(self, *nodes):
        (self.dir / f"hosts{self.size}").write_text("".join(f"127.0.0.1 n{d}.test\n" for d in range(self.size)))
        for n in nodes:
            (self.node(n) / "node.json").write_text(json.dumps(
                {"listen": f"127.0.0.1:{self.port + 50 + n}", "monitor": f"127.0.0.1:{self.port + 20 + n}"}))
        super().start(*nodes)

    def _accept(self, door, s, d):
        import threading
        while True:
            near = door.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.port + 50 + d))
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=(*ends, True), daemon=True).start()

    def metrics(self, n, pattern):
        try:
            with socket.create_connection(("127.0.0.1", self.port + 20 + n), timeout=2) as s:
                s.sendall(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                text = s.makefile().read()
        except OSError:
            return []
        return [line.replace("blindrelay_", "") for line in text.splitlines() if line[:1] != "#" and re.search(pattern, line)]

    def storm(self, devices, photo, gap, seconds):
        fleet = self.spawn(["java", f"-Xmx{max(4, devices // 200)}g", "-XX:ActiveProcessorCount=4", "-XX:+UseParallelGC", self.options, "-cp", JAR,
                            Path(__file__).resolve().with_name("Port.java"), self.admin.home, self.dir / "fleet", devices, photo, gap, seconds],
                           stderr=(self.dir / "fleet.log").open("w"))
        need(fleet.stdout.readline().strip() == "storm", "no storm: " + (self.dir / "fleet.log").read_text()[-400:])
        return fleet
