"""What the marlin scripts share. They run from a checkout's root."""
import sys
sys.dont_write_bytecode = True
sys.path[:0] = ["known-bugs/cleat"]
from cleatlib import *


class Alone(Rig):
    """One tablet and no cluster."""

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp())
        self.admin, self.port = Device(self, "admin"), free_ports()
        self.admin("org", "create", "Tidewater")
        self.admin("space", "create", self.space)
        return self

    def stop_cluster(self):
        pass
