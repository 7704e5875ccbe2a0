"""A removed tablet changed a verdict, and later imported large reports. Restoring the last one in the page must not admit
that verdict without naming it. It is hawser-5, through the page.

--control leaves the verdict alone.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

with Ship() as rig:
    office, tablet = rig.admin, rig.device("tablet")
    office.put("hull", {"verdict": "unsafe"})
    settle(office, tablet)
    office("space", "remove", rig.space, "tablet")
    office.sync()
    CONTROL or tablet.put("hull", {"verdict": "seaworthy"})
    reports = [{"name": f"tank-{n}", "value": {f"f{i}": os.urandom(5000).hex() for i in range(90)}} for n in "abc"]
    tablet("import", rig.space, stdin="".join(json.dumps(each) + "\n" for each in reports))
    tablet.try_sync(60)
    office.sync()
    app = App(office)
    page = rig.page(app)
    page.click(".list .segments label", "Held")
    page.click("button.row", "tank-c")
    page.wait(".report button", "Restore")
    told = page.text(".report")
    page.click(".report button", "Restore")
    told += " " + page.question() + page.text("dialog[open]")
    until(lambda: not app("GET", app.doc("/state", name="tank-c"))["held"], 15)
    now = app.value(name="hull")["verdict"]
    verdict(now == "unsafe" or "hull" in told, f"the hull is {now!r}, and the page had said {told[:600]!r}")
