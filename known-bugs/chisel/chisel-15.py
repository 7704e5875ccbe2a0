"""Each report of a held JSON Lines import must be restorable by its own Restore held edits, and never show in part.

--control restores them in the file's order.
"""
import sys; sys.dont_write_bytecode = True
from chisellib import *

with Ship() as rig:
    tablet = rig.device("tablet")
    reports = [{"ref": name, "rows": [{"id": i, "text": os.urandom(150).hex()} for i in range(rows)]}
               for name, rows in {"a": 4000, "b": 4000, "c": 1}.items()]
    tablet("import", rig.space, rig.file("all.jsonl", "".join(json.dumps(each) + "\n" for each in reports)), "--name-at", "/ref")
    rig.admin("space", "remove", rig.space, "tablet")
    rig.admin.sync()
    tablet.try_sync(60)
    rig.admin.sync()
    app, said = App(rig.admin), []
    rows = lambda: [len(app.call("GET", app.doc(name=name))[1].get("value", {}).get("rows", [])) for name in "abc"]
    need(rows() == [0, 0, 0], "the import is not held")
    for name in "abc" if CONTROL else "cba":
        held = app("GET", app.doc("/state", name=name))["held"]
        if held:
            answer = app.call("POST", app.doc("/admit", name=name), {"bundles": [each["bundle"] for each in held], "other_documents": True})
            said.append((name, answer[0], answer[1].get("message"), rows()))
    need(said, "nothing is held")
    verdict(all(status == 200 and set(shown) <= {0, 1, 4000} for _, status, _, shown in said), str(said))
