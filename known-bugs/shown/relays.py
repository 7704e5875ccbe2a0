"""Slow links on loopback between a device and its rig's nodes, which can be cut."""
import contextlib, queue
from openbugs import *


def in_background(task, *args):
    threading.Thread(target=task, args=args, daemon=True).start()


class SlowLinks:
    """The device reaches every node through these from now on."""

    def __init__(self, device, round_trip):
        self.delay, self.ends, rig = round_trip / 2, [], device.rig
        cluster = json.loads((rig.cluster / "cluster.json").read_text())
        for port, node in enumerate(cluster["nodes"], rig.port + 60):
            in_background(self.accept, socket.create_server(("127.0.0.1", port)), int(node["address"].split(":")[1]))
            node["address"] = f"127.0.0.1:{port}"
        (rig.dir / "relayed.json").write_text(json.dumps(cluster))
        device("org", "connect", rig.dir / "relayed.json")

    def accept(self, server, port):
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
            self.ends += [near, far]
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.Queue()
                in_background(self.read, source, line)
                in_background(self.write, line, sink)

    def read(self, source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                line.put((time.monotonic() + self.delay, data))
        line.put((time.monotonic() + self.delay, b""))

    def write(self, line, sink):
        with contextlib.suppress(OSError):
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)

    def cut(self):
        while self.ends:
            with contextlib.suppress(OSError):
                self.ends.pop().shutdown(socket.SHUT_RDWR)
