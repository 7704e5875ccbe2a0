"""kedge-2. A link with a round trip of 4.4 s breaks every 10 s. One node of three hangs, and a tablet has one small report to
send and one to fetch. The report must be saved within 150 s.

Control: the node runs.
"""
import signal

from rig import CONTROL, Rig, verdict
from rig.links import SlowLinks

with Rig() as rig:
    tablet = rig.device("tablet")
    tablet.sync()
    links = SlowLinks(tablet, round_trip=4.4)
    tablet.put("survey", {"hull": "cracked"})
    rig.admin.put("orders", {"hull": "do not sail"})
    rig.admin.sync()
    if not CONTROL:
        rig.signal(2, signal.SIGSTOP)
        rig.cleanup.callback(rig.signal, 2, signal.SIGCONT)
    result = links.sync_result(150, break_every=10)
    unsaved = tablet.ask("status")["unacked_changes"]
    verdict(unsaved == 0, f"{unsaved} changes are unsaved; {result['problems'][:1]}")
