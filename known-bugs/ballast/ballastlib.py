"""What ballast's scripts share, on top of the checkout's known-bugs/. BALLAST_PORT is the first of 1,000 ports."""
import getpass, sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path[:0] = [str(Path.cwd() / "known-bugs"), str(Path.cwd() / "known-bugs/vault")]
import rig as _rig
from vaultlib import *

ENV["BLINDRELAY_JAVA_OPTS"] = "-XX:ActiveProcessorCount=2 -Xmx384m"


def _ports():
    first = int(os.environ.get("BALLAST_PORT", 28000))
    while True:
        base, holder = first + 100 * random.randrange(8), socket.socket()
        try:
            holder.bind(("127.0.0.1", base + 99))
            socket.create_server(("127.0.0.1", base)).close()
        except OSError:
            continue
        _rig._ports.append(holder)
        return base


_rig.free_ports = _ports


def earlier():
    return Path(subprocess.check_output(["release/earlier", "629add77"], text=True, stderr=subprocess.DEVNULL).split()[-1])


def reboot(rig, *nodes):
    """What a reboot takes from a stopped node: its own mark in shared memory."""
    for n in nodes:
        key = json.loads((rig.cluster / "cluster.json").read_text())["nodes"][n]["key"]
        (Path("/dev/shm") / f"blindrelay-{getpass.getuser()}" / key).unlink()


def show(rig):
    say(rig.op("status", allow=ANY).stdout)


def fence(rig, n):
    rig.kill(n)
    need(until(lambda: len(rig.status()["voters"]) == 2 and "fenced" in rig.op("status", allow=ANY).stdout, 90, 2), "no fence")
    time.sleep(3)
