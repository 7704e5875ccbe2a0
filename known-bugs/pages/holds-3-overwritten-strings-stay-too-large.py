"""holds-3. The office fills a report with 30 long strings, too much for a tablet, and overwrites each with a short one. The tablet must
read it. Control: the strings lie in a map, which the office removes. The heap is 48 MB, to be quick."""
from served import *

with Rig() as rig:
    tablet = rig.device("tablet")
    office = Tablet(rig.admin, heap="1g")
    office.put("report", {"logs": {}})
    for value in ("word " * 30000, "short"):
        if CONTROL and value == "short":
            office.edit("report", {"op": "remove", "path": "/logs"})
            break
        for key in range(30):
            office.edit("report", {"op": "add", "path": f"/logs/{key}", "value": value})
    office.stop()
    rig.admin.sync()
    app = Tablet(tablet, heap="48m")
    app.sync()
    status = app.call("GET", app.doc("report"), timeout=200)[0]
    verdict(status == 200, f"the tablet answers {status}")
