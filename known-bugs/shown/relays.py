"""Links between a device and a rig's nodes, which can be slow or be cut."""
import queue
from openbugs import *


class Relay:
    """Passes TCP to one node, with a delay each way, and at most `rate` bytes a second. `on_request` runs before the
    device's bytes are passed on, and gets the node's number and how many bytes that link has carried up."""

    def __init__(self, node, port):
        self.node, self.to, self.delay, self.rate, self.on_request, self.ends = node, port, 0, None, None, []
        self.server = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.server.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                near.close()
                continue
            self.ends += [near, far]
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.Queue()
                threading.Thread(target=self.read, args=(source, line), daemon=True).start()
                threading.Thread(target=self.write, args=(line, sink, source is near), daemon=True).start()

    def read(self, source, line):
        try:
            while data := source.recv(8192):
                line.put((time.monotonic() + self.delay, data))
        except OSError:
            pass
        line.put((time.monotonic() + self.delay, b""))

    def write(self, line, sink, is_up):
        carried = 0
        try:
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR)
                if is_up and self.on_request:
                    self.on_request(self.node, carried)
                sink.sendall(data)
                carried += len(data)
                if self.rate:
                    time.sleep(len(data) / self.rate)
        except OSError:
            pass

    def cut(self):
        while self.ends:
            try:
                self.ends.pop().shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def behind_relays(device):
    """Has the device reach every node through a relay, and returns those."""
    cluster = json.loads((device.rig.cluster / "cluster.json").read_text())
    relays = [Relay(n, int(node["address"].split(":")[1])) for n, node in enumerate(cluster["nodes"])]
    for node, relay in zip(cluster["nodes"], relays):
        node["address"] = f"127.0.0.1:{relay.server.getsockname()[1]}"
    (device.rig.dir / "relayed.json").write_text(json.dumps(cluster))
    device("org", "connect", device.rig.dir / "relayed.json")
    return relays
