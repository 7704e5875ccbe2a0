"""What the purser scripts share."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/bollard")
from bollardlib import *


def aurora(d):
    return d.space("aurora")


def crew(w, **roles):
    """Founds aurora and enrols these devices. One whose role is None is no member."""
    w.admin.createSpace("aurora").go()
    devices = [w.enrol(name) for name in roles]
    for name, role in roles.items():
        if role == "PROMOTED":
            w.admin.organization().promote(name).go()
        elif role:
            aurora(w.admin).add(name, role).go()
    sync(w.admin, *devices)
    return devices
