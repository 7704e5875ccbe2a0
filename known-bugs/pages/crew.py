"""Three tablets that run the app, and sync only when told. --old runs them on ac9f765e."""
from served import *


@contextlib.contextmanager
def crew():
    with Rig(cli=released("ac9f765e") if "--old" in sys.argv else CLI) as rig:
        devices = [rig.device(name) for name in ("ada", "bo", "cy")]
        yield at_once(3, lambda i: Tablet(devices[i], heap="256m"))


def meet(tablets):
    """Often enough for corrections to go round too."""
    for tablet in tablets * 3:
        tablet.sync()


def go_back(tablet, name, version):
    tablet("POST", tablet.doc(name) + "/edits", {"back_to": [version]})


def undo(tablet, name):
    tablet("POST", tablet.doc(name) + "/undo", {})


def choose(tablet, name, conflict, choice):
    tablet("POST", tablet.doc(name) + "/resolve", {"conflict": conflict["id"], "choice": choice})


def offers(view):
    return [view["value"]] + [each["value"] for conflict in view["conflicts"] for each in conflict["values"]]
