"""text-1. Reading a text that many edited at once must not cost four times as much as the same edits of a list.
Nor must making those edits take four times as long (text-2).

Control: both are lists.
"""
import subprocess
import tempfile
import time

from rig import CONTROL, verdict
from rig.programs import SCRATCH, build, java_arguments, run


def first_read(place, seconds):
    arguments = java_arguments("ManyAuthors.java", tempfile.mkdtemp(dir=SCRATCH.name), place)
    return int(run(*arguments, cli="java", timeout=seconds).stdout)


build()
began = time.monotonic()
of_list = first_read("/list", 600)
took = time.monotonic() - began
try:
    of_text = first_read("/list" if CONTROL else "/text", 4 * took)
except subprocess.TimeoutExpired:
    verdict(False, f"the edits of a text were not made in four times the {took:.0f} s of a list's")
verdict(of_text < 4 * max(of_list, 50), f"a first read took {of_text} ms of CPU, against {of_list} ms for a list")
