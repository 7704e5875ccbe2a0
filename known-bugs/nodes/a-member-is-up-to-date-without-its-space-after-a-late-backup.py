"""bilge-4. Four nodes are backed up. A tablet is added to a space. The cluster is restored, and one node's newer backup turns up
later, and is handed over by the manual. It brings the grant back. A shipmate, who sees the tablet among the members, then saves
a report. If the tablet's sync is up to date, it must have that report. (The granting admin does not sync meanwhile.)

--own-disk: what turns up is the node's own disk. --control: the same store is there in time for the restore.
"""
import sys
import time

from bilgelib import replicas_of_inbox, replicas_of_space, restore_with_a_late_store
from rig import CONTROL, Rig, need, verdict


def choose(rig):
    """A tablet, and a node that holds the space but not the tablet's inbox."""
    space = set(replicas_of_space(rig))
    for number in range(8):
        tablet = rig.enrol(f"tablet-{number}")
        for node in space - set(replicas_of_inbox(rig, tablet)):
            return tablet, node
    need(False, "no tablet's inbox lay apart from the space")


with Rig(nodes=4) as rig:
    mate = rig.device("mate")
    tablet, late = choose(rig)
    rig.admin.sync()
    tablet.sync()
    rig.back_up()
    rig.admin("space", "add", rig.space, tablet.name, "--role", "writer")
    rig.admin.sync()
    time.sleep(6)

    restore_with_a_late_store(rig, late, CONTROL, "--own-disk" in sys.argv)()
    mate.sync()
    mate.put("survey", {"hull": "cracked"})
    mate.sync()
    need(mate.status_of("survey") == "saved" and tablet.name in mate.roles(), "the grant did not come back")
    tablet.try_sync(30)
    time.sleep(20)
    result = tablet.sync_result(30)
    shown = tablet.shows("survey")
    verdict(shown or not result["up_to_date"],
            f"the members are {mate.roles()}; up to date: {result['up_to_date']}, left out: {result['left_out']}, warnings: {result['warnings']}; "
            f"the tablet shows {shown or 'nothing'}, and has the spaces {[one['name'] for one in tablet.ask('space', 'list')]}")
