"""What fathom's scripts share. PORTS=FIRST-LAST keeps a run within those ports."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd() / "known-bugs/vault"))
import vaultlib, rig as _rig
from vaultlib import *

ENV["BLINDRELAY_JAVA_OPTS"] = "-Xmx768m -XX:ActiveProcessorCount=2"


def _ports_in_range():
    first, last = map(int, os.environ["PORTS"].split("-"))
    for base in range(first, last, 100):
        holder = socket.socket()
        try:
            holder.bind(("127.0.0.1", base + 99))
            socket.create_server(("127.0.0.1", base)).close()
        except OSError:
            continue
        _rig._ports.append(holder)
        return base
    need(False, "no free ports")


if "PORTS" in os.environ:
    _rig.free_ports = vaultlib.free_ports = _ports_in_range
