"""text-1: reading a text that many edited at once must not cost many times as much as the same edits of a list.

Control: both are lists.
"""
from crew import *


def first_read(place):
    done = java(Path(__file__).with_name("ManyAuthors.java"), tempfile.mkdtemp(dir=SCRATCH.name), place, options=["-Xmx1g"])
    need(done.returncode == 0, done.stderr[-300:])
    return int(done.stdout)


of_list, of_text = first_read("/list"), first_read("/list" if CONTROL else "/text")
verdict(of_text < 4 * max(of_list, 50), f"a first read took {of_text} ms of CPU, against {of_list} ms for a list")
