"""What the marlin scripts share. They run from a checkout's root."""
import sys
sys.dont_write_bytecode = True
sys.path[:0] = ["known-bugs/cleat"]
from cleatlib import *
import rig as _rig


def _free_ports():
    while True:
        base, holder = random.randrange(240, 250) * 100, socket.socket()
        try:
            holder.bind(("127.0.0.1", base + 99))
            socket.create_server(("127.0.0.1", base)).close()
        except OSError:
            continue
        _rig._ports.append(holder)
        return base


_rig.free_ports = _free_ports


class Alone(Rig):
    """One tablet and no cluster."""

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp())
        self.admin, self.port = Device(self, "admin"), _free_ports()
        self.admin("org", "create", "Tidewater")
        self.admin("space", "create", self.space)
        return self

    def stop_cluster(self):
        pass
