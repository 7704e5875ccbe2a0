#!/usr/bin/env python3
"""An admin on 0.3.0 revokes Ben, whose report is saved, and the cluster is restored. The control upgrades the admin before it revokes."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

old, new = Jvm(3), Jvm()
w = World(old)
anna, ben, cara = w.crew(old, "anna", "ben", "cara")


def upgraded(d, name):
    d.close().go()
    return new.open(w.dir / name, True)


w.back_up()
survey(ben).put('{"hull": "cracked"}').go()
sync(ben)
w.meet(ben, cara)
sync(upgraded(anna, "anna"))
admin = upgraded(w.admin, "admin") if CONTROL else w.admin
admin.sync(20000).go()
need(documents(admin) == ["survey"], "the admin lacks the report")
admin.organization().revoke("ben", False).go()
admin.sync(20000).go()
w.restore()
cara.sync(20000).go()
cara.sync(20000).go()
admin = admin if CONTROL else upgraded(admin, "admin")
sync(admin, admin)
verdict(documents(admin) == ["survey"], f"the admin is up to date with {documents(admin)}; held: {admin.space('aurora').held().go()}")
