#!/usr/bin/env python3
"""Ben was revoked and reinstated, and Anna has heard only of the revocation. In the control she has heard of both."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

w = World(jvm := Jvm())
anna, ben = w.crew(jvm, "anna", "ben")
w.admin.organization().revoke("ben", False).go()
sync(w.admin, anna)
key = jvm["Device"].recover(w.dir / "key", None, (w.dir / "admin.recovery").read_text(), True).go(keep="key")
key.connect(w.map).go()
sync(key)
key.organization().reinstate("ben").go()
sync(key, w.admin)
w.admin.space("aurora").add("ben", "WRITER").go()
sync(w.admin, ben, *([anna] if CONTROL else []))
survey(ben).put('{"hull": "cracked"}').go()
ben.files().write(stick := w.file(), [ben.space("aurora")]).go()
said = []
for attempt in lambda: w.meet(anna, ben), lambda: w.meet(ben, anna), lambda: anna.files().read(stick).go():
    try:
        attempt()
    except Failed as e:
        said.append(str(e)[-45:])
verdict(documents(anna) == ["survey"], f"Anna has {documents(anna)}; {said}")
