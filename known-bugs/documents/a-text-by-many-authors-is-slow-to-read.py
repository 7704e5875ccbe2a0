"""text-1. Reading a text that many edited at once must not cost four times as much as the same edits of a list.

Control: both are lists.
"""
import tempfile

from rig import CONTROL, verdict
from rig.programs import SCRATCH, java

of_list, of_text = (int(java("ManyAuthors.java", tempfile.mkdtemp(dir=SCRATCH.name), place))
                    for place in ("/list", "/list" if CONTROL else "/text"))
verdict(of_text < 4 * max(of_list, 50), f"a first read took {of_text} ms of CPU, against {of_list} ms for a list")
