#!/usr/bin/env python3
"""A cluster is restored in the guide's order: restore, start, confirm. A tablet revoked with --erase syncs between the last two.
In the control it syncs only after the confirmation."""
from bollardlib import *

w = World(jvm := Jvm())
ben, = w.crew(jvm, "ben")
w.back_up()
survey(ben).put('{"hull": "cracked"}').go()
sync(ben)
w.admin.space("aurora").unfollow().go()
w.admin.organization().revoke("ben", True).go()
sync(w.admin)
time.sleep(3)
w.down()
for n in range(3):
    shutil.rmtree(w.dir / f"c/node-{n}/data")
    run("backup", "restore", "--dir", w.dir / f"c/node-{n}", "--from", w.dir / f"backup-{n}")
for n in range(3):
    run("cluster", "start", "--dir", w.dir / "c", "--node", n)
time.sleep(5)
if not CONTROL:
    print("before the confirmation:", attempt(ben.sync(8000).go))
run("backup", "confirm", "--dir", w.dir / "c/node-0")
sync(w.admin)
print("after it:", attempt(ben.sync(8000).go))
verdict(spaces(ben) == 1, f"the tablet with the last copy has {spaces(ben)} spaces")
