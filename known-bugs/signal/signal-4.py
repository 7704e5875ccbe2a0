"""The feed of all spaces lists nothing when a document's author gets a person, or that person another name.

Control: the person has the final name before the reader starts.
"""
from signallib import *

with Rig() as rig:
    t1 = rig.device("t1")
    t1.put("tank", {"mm": 4})
    t1.sync()
    hq = App(rig.admin)
    hq.sync()
    rows = [{"person": "Ann Berg", "device": "t1", "space": rig.space, "role": "writer"}]
    hq("POST", "roster/apply", {"rows": rows, "confirm": hq("POST", "roster/plan", {"rows": rows})["code"]})

    def rename():
        hq("POST", "people/Ann%20Berg/rename", {"name": "Anna Borg"})
        hq.sync()

    def people(page):
        return {d["name"]: [a["person"] for a in d["authors"]] for d in page}

    hq.sync()
    if CONTROL:
        rename()
    page, token, _ = hq.feed(scope="all")
    if not CONTROL:
        rename()
    copy = {**people(page), **people(hq.feed(token, "all")[0])}
    fresh = people(hq.feed(scope="all")[0])
    verdict(copy == fresh, f"a reader that follows the feed has {copy}, one that starts afresh {fresh}")
