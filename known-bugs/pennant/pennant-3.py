"""What a spreadsheet makes of a date-like text still doubles a row or overwrites a value, in silence.

Control: the cells are spelled as they are stored.
"""
from pennantlib import *

CASES = [("2027-03-04 09:30:15", "2027-03-04 9:30"), ("14:30:15", "14:30"), ("2027-03", "01/03/2027")]
with Rig() as rig:
    app, wrong = App(rig.admin), []
    for i, (stored, cell) in enumerate(CASES):
        cell = stored if CONTROL else cell
        answer, rows = imported(app, f"k{i}", [{"point": stored, "v": 1}], f"point;v\n{cell};2\n")
        if len(rows) > 1 and not answer["warnings"]:
            wrong.append(f"key {stored} doubled as {cell}")
        answer, rows = imported(app, f"v{i}", [{"point": "A", "v": stored}], f"point;v\nA;{cell}\n")
        if rows[0]["v"] != stored and not answer["warnings"]:
            wrong.append(f"value {stored} became {cell}")
    verdict(not wrong, "; ".join(wrong) or "nothing was doubled or overwritten")
