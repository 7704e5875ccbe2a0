#!/usr/bin/env python3
"""A metered tablet gets a photo of 0.3.0 from a shipmate's file. In the control it fetches it from the cluster."""
from bollardlib import *

old, new = Jvm(3), Jvm()
w = World(old)
crew = w.crew(old, "anna", "ben")
survey(crew[0]).put('{"hull": "cracked"}').go()
survey(crew[0]).attach("p", [200000, 1]).go()
sync(crew[0])
for d in crew:
    d.close().go()
anna, ben = (new.open(Path(d.on), True) for d in crew)
ben.setMetered(True).go()
sync(anna, ben)
if CONTROL:
    ben.fetchAttachment("aurora", "survey", "p", 20000).go()
else:
    anna.files().write(stick := w.file(), [anna.space("aurora")]).go()
    ben.files().read(stick).go()
need(survey(ben).isDownloaded("p").go(), "the photo did not come")
left, status = ben.sync(20000).go()["leftOut"], survey(ben).status().go()
verdict(status == "SAVED", f"the photo is here and {survey(ben).attachmentInfo().go()[0]['status']}; the report is {status}; left out: {left}")
