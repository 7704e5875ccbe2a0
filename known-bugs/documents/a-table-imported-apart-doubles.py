"""screen-19. A table that two tablets import apart must have each row once.

Control: they meet in between.
"""
from rig import CONTROL, Rig, settle, verdict

with Rig() as rig:
    tablet = rig.device("tablet")
    rig.admin.put("survey", {"rows": []})
    sheet = rig.file("point,mm\nBow,12\nKeel,14\n")
    settle(rig.admin, tablet)
    for device in rig.admin, tablet:
        device("csv", "import", rig.space, sheet, "--table", "survey", "/rows", "--key", "point")
        if CONTROL:
            settle(rig.admin, tablet)
    settle(rig.admin, tablet)
    rows = tablet.get("survey")["rows"]
    verdict(len(rows) == 2, f"two rows became {len(rows)}")
