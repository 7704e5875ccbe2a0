"""Under 0.4.0, an inspector undoes a figure beside a rival's, which has an increment. The history must give figures that her tablet showed.

--control upgrades her tablet before the undo. --many does so too, and has the rival make 1,001 increments.
"""
import sys; sys.dont_write_bytecode = True
sys.path[:0] = ["known-bugs/cleat"]
from cleatlib import *

many = "--many" in sys.argv


def figures(app):
    now = app.get()
    return {now["value"]["mm"], *(each["value"] for conflict in now["conflicts"] for each in conflict["values"])}


with Ship(cli=released("629add77")) as rig:
    ada, bo = rig.admin, rig.device("bo")
    ada.put("survey", {"mm": 193000})
    settle(ada, bo)
    ada.edit("survey", [{"op": "replace", "path": "/mm", "value": 198000}])
    bo.edit("survey", [{"op": "replace", "path": "/mm", "value": 5000}],
            *[[{"op": "increment", "path": "/mm", "by": 2}]] * (1001 if many and not CONTROL else 1))
    settle(ada, bo)
    if CONTROL or many:
        ada.cli = CLI
    app = App(ada)
    before = figures(app)
    undo = app("POST", app.doc("/undo"), {})["change"]
    after = figures(app)
    app.stop()
    ada.cli = CLI
    history = json.loads(ada("doc", "history", rig.space, "survey", "--values", "--json").stdout)
    told = [(value["before"], value["after"]) for each in history if each["id"] == undo for value in each["values"]]
    need(any(each["id"] == undo for each in history), "the history lists no undo")
    verdict(all(old in before and new in after for old, new in told), f"the tablet showed {before}, then {after}; the history says {told}")
