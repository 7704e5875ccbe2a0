"""What the bursar scripts share.
--before runs the devices of b681e002, and --old those of 0.4.0."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/purser")
from purserlib import *

COMMITS[50] = "b681e002"
RELEASE = 50 if "--before" in sys.argv else 40 if "--old" in sys.argv else 4
LAUNCHER = CLI if RELEASE == 4 else released(COMMITS[RELEASE])


def command(w, d, *args):
    return w.command(d, *args, cli=LAUNCHER, allow=ANY)
