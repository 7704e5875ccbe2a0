"""Behind a page that rots, Ann corrects two figures in one text, and two rows' readings. The salvage must spell those out
with their values, and with none that she never wrote.

The control salvages with nothing damaged.
"""
from hatchlib import *

with Rig() as rig:
    ann = rig.admin
    ann.put("hull", {"notes": "Port 10 mm. Starboard 20 mm.", "rows": [{"at": "A", "mm": 1}, {"at": "B", "mm": 2}, {"at": "C", "mm": 3}]})
    ann.sync()
    ann.edit("hull", [{"op": "add", "path": "/log", "value": os.urandom(4000).hex()}],
             [{"op": "splice", "path": "/notes", "at": 5, "delete": 2, "insert": "14"}],
             [{"op": "splice", "path": "/notes", "at": 22, "delete": 2, "insert": "9"}],
             [{"op": "splice", "path": "/notes", "at": 7, "insert": ".5"}],
             [{"op": "replace", "path": "/rows/2/mm", "value": 7.5}], [{"op": "replace", "path": "/rows/0/mm", "value": 8.5}],
             [{"op": "remove", "path": "/rows/1"}])
    print("She wrote:", {key: value for key, value in ann.get("hull").items() if key != "log"})
    if not CONTROL:
        page = pages(ann)[0]
        rot(ann, page[20:120])
    said = salvage(ann)
    verdict('"9.5"' not in said, f"she wrote 14.5 and 9; the salvage says {[line.strip() for line in said.splitlines() if 'type into' in line]}")
