"""What the sextant scripts share. They run from a checkout's root. LAUNCHER names another build."""
import sys
sys.dont_write_bytecode = True
sys.path[:0] = ["known-bugs/pages", "known-bugs/shown", "known-bugs"]
import served
from served import *

ENV.setdefault("BLINDRELAY_JAVA_OPTS", "-Xmx400m -XX:ActiveProcessorCount=2")
LAUNCHER = Path(os.environ.get("LAUNCHER", CLI))


class App(served.App):
    count = 0

    def __init__(self, device, *options, **kw):
        App.count += 1
        super().__init__(device, "--no-open", "--port", device.rig.port + 80 + App.count, *options, **kw)


def said(done, most=400):
    return " ".join((done.stdout + " " + done.stderr).split())[-most:]
