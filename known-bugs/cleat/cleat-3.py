"""An edit with an id that is sent again must add its row once, however the device went back in time.

--control has each device sync before the second try.
"""
import sys; sys.dont_write_bytecode = True
from cleatlib import *

twice = {}
with Ship(cli=released("629add77")) as rig:
    for way in ["0.4.0", "salvage", "original"]:
        tablet = rig.enrol("t" + way)
        rig.admin("space", "add", rig.space, tablet.name, "--role", "writer")
        rig.admin.sync()
        tablet.sync()
        tablet.put(way, {"defects": []})
        tablet.sync()
        if way == "0.4.0":  # The backup is from before the upgrade.
            rig.stop_cluster()
            rig.cli = rig.admin.cli = tablet.cli = CLI
            rig.start_cluster()
        home, restore = tablet.home, rig.backup(tablet.home)
        if way == "original":  # It moves to a new disk, which later dies. The old folder is the backup.
            tablet.home = shutil.copytree(home, rig.dir / "new-disk")
        app = App(tablet)
        seen = app.get(name=way)["heads"]
        send = lambda: app.edit({"op": "add", "path": "/defects/-", "value": "crack"}, name=way, seen=seen, id="one")
        need(send()[0] == 200, "the first try failed")
        app.sync()
        if way == "salvage":
            app.kill()
            with open(home / "store.db-wal", "r+b") as log:
                log.write(bytes(512))
            tablet("device", "salvage")
        else:
            app.stop()
            tablet.home = home
            way == "original" or restore()
        app.start()
        CONTROL and app.sync()
        status, _ = send()
        app.sync()
        now = app.get(name=way)
        print(way, status, now["value"], len(now["conflicts"]), "conflicts", flush=True)
        if now["value"] != {"defects": ["crack"]}:
            twice[way] = now["value"]
        app.stop()
    verdict(not twice, f"made twice: {twice}")
