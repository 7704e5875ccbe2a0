"""A CutRig whose devices have a long link. A device that uses `rig.near` as its environment has a short one."""
import queue, threading
from disklib import *
from cutrig import CutRig


class ShipRig(CutRig):
    delay = 0  # seconds each way
    up_rate = None  # bytes a second towards the nodes, for links that open from now on

    @property
    def near(self):
        return {"BLINDRELAY_JAVA_OPTS": f"-Djdk.net.hosts.file={self.dir}/hosts0"}

    def _pump(self, source, sink, between_nodes):
        if between_nodes:
            return super()._pump(source, sink, True)
        line = queue.Queue(64)
        rate = self.up_rate if source.getsockname()[1] - self.port - 50 in range(self.size) else None

        def deliver():
            while (chunk := line.get())[1]:
                time.sleep(max(0, chunk[0] - time.time()))
                try:
                    sink.sendall(chunk[1])
                except OSError:
                    pass
            self._close((source, sink))
        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1024 if rate else 65536):
                time.sleep(len(data) / rate if rate else 0)
                line.put((time.time() + self.delay, data))
        except OSError:
            pass
        line.put((0, b""))
