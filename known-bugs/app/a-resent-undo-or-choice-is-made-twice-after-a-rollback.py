"""garboard-4. A tablet hears of a colleague's edit of another field, and then makes undos and choices with ids, which are saved.
Its disk is rolled back to before that edit came, and the calls are sent again. They must change nothing.

Control: the colleague makes no edit.
"""
from rig import CONTROL, Rig, set_to, settle, splice, verdict
from rig.api import App, uuid7
from rig.disks import snapshot

START = {"notes": "Hull is sound. Deck is worn.", "rows": [{"k": "a"}, {"k": "b"}], "n": 0}
REMOVE_ROW = {"op": "remove", "path": "/rows/0"}
UNDONE = {"text": splice("/notes", 15, 13), "row": REMOVE_ROW, "count": {"op": "increment", "path": "/n", "by": 1}}
CHOSEN = {"words": (splice("/notes", 8, 5, "rusty"), splice("/notes", 8, 5, "bent")), "gone": (REMOVE_ROW, set_to("/rows/0/k", "z"))}
NAMES = [*UNDONE, *CHOSEN]

with Rig() as rig:
    tablet, office, calls = App(rig.device("tablet")), App(rig.admin), {}

    def send_and_look():
        """Each document's value and number of conflicts at the office, after the calls."""
        for path, body in calls.items():
            tablet("POST", path, body)
        tablet.sync()
        settle(tablet, office)
        views = {name: office.get(name) for name in NAMES}
        return {name: (view["value"], len(view["conflicts"])) for name, view in views.items()}

    for name in NAMES:
        office("PUT", office.doc(name), START)
    settle(office, tablet)
    for name, step in UNDONE.items():
        calls[tablet.doc(name) + "/undo"] = {"changes": [tablet.edit(name, step, seen="latest")], "id": uuid7()}
    for name, (own, other) in CHOSEN.items():
        tablet.edit(name, own, seen="latest")
        office.edit(name, other, seen="latest")
    settle(office, tablet)
    for name in CHOSEN:
        calls[tablet.doc(name) + "/resolve"] = {"conflict": tablet.get(name)["conflicts"][0]["id"], "choice": 1, "id": uuid7()}
    tablet.stop()
    roll_back = snapshot(tablet.device.home)
    tablet.start()
    if not CONTROL:
        for name in NAMES:
            office.edit(name, set_to("/port", "Leith"))
    settle(office, tablet)
    once = send_and_look()
    tablet.stop()
    roll_back()
    tablet.start()
    changed = {name: shown for name, shown in send_and_look().items() if shown != once[name]}
    verdict(not changed, f"the second tries changed these (value, conflicts): {changed}")
