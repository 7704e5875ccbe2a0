#!/usr/bin/env python3
"""Ben's saved report is lost in a restore, and Ben is revoked. As his tablet advises, he is reinstated and syncs.
In the control a shipmate, who had the report too, puts it back instead."""
from bollardlib import *

w = World(jvm := Jvm())
ben, dan = w.crew(jvm, "ben", "dan")
w.back_up()
survey(ben).put('{"hull": "cracked"}').go()
sync(ben, *([dan] if CONTROL else []))
need(survey(ben).status().go().upper() == "SAVED", "the report is not saved")
w.restore()
sync(w.admin)
w.admin.organization().revoke("ben", True).go()
sync(w.admin, w.admin, dan, w.admin)
print(ben.sync(8000).go()["warnings"])
key = recovery_key(w, jvm)
key.organization().reinstate("ben").go()
sync(key, ben, w.admin, ben)
w.admin.space("aurora").add("ben", "WRITER").go()
sync(w.admin, ben, ben, w.admin, dan, w.admin, dan, ben)
verdict(documents(w.admin) == ["survey"], f"all are up to date; the admin shows {documents(w.admin)}, Dan {documents(dan)}, Ben {documents(ben)}; held: {len(w.admin.space('aurora').held().go())}")
