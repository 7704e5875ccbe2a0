"""A table that two tablets import apart must have each row once. It stands for what is left of screen-19.

--control lets them meet in between.
"""
import sys; sys.dont_write_bytecode = True
from pages import *

with Ship() as rig:
    tablet = rig.device("tablet")
    rig.admin.put("survey", {"rows": []})
    sheet = rig.file("rows.csv", "point,mm\nBow,12\nKeel,14\n")
    settle(rig.admin, tablet)
    for device in rig.admin, tablet:
        device("csv", "import", rig.space, sheet, "--table", "survey", "/rows", "--key", "point")
        CONTROL and settle(rig.admin, tablet)
    settle(rig.admin, tablet)
    rows = tablet.get("survey")["rows"]
    verdict(len(rows) == 2, f"two rows became {len(rows)}")
