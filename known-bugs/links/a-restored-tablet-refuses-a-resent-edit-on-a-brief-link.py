"""sextant-2. A restored tablet has a link with a round trip of 4.4 s, each connection of which lasts 10 s. All three nodes are
up, and each sync ends. An edit with an id from before the restore must be taken after four such syncs.

Control: the connections last.
"""
from rig import CONTROL, Rig, need, set_to, verdict
from rig.api import App
from rig.disks import copy_folder
from rig.links import SlowLinks

with Rig() as rig:
    rig.admin.put("survey", {"defects": []})
    tablet = rig.device("tablet")
    app = App(tablet)
    seen = app.get("survey")["heads"]
    app.stop()
    SlowLinks(tablet, round_trip=4.4, life=None if CONTROL else 10)
    put_back = copy_folder(tablet)
    put_back()
    for _ in range(4):
        result = tablet.sync_result(60)
        app.start()
        status, answer = app.try_edit("survey", set_to("/defects/-", "crack"), seen=seen, id="edit-1")
        app.stop()
        if status == 200:
            break
    need(result["current_as_of"], f"the last sync did not end: {result['problems'][:2]}")
    verdict(status == 200, f"the edit got {status} {answer}")
