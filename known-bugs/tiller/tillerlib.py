"""What the tiller scripts share."""
import sys
sys.dont_write_bytecode = True
sys.path[:0] = ["known-bugs/gangway", "known-bugs/stamp"]
import gangwaylib
from stamplib import *
