#!/usr/bin/env python3
"""ballast-2. All pods lose their volumes, and start from their seeds. They wait, as ledger-12's fix wants. The backup timer fires.
The restore by the manual must bring the saved report back, or something must refuse or warn.
--control has no backup in between. --week lets the timer fire seven times."""
from ballastlib import *

SEED = ("identity.json", "node.json", "cluster.json", "org.json")
with Ops() as rig:
    reader = rig.device("reader", "reader")
    rig.admin.put("survey", {"hull": "cracked"})
    rig.admin.sync()
    ada = rig.device("ada")
    ada.put("report", {"hull": "holed"})
    ada.sync()
    time.sleep(3)
    each(rig.back_up, range(3))
    rig.kill(0, 1, 2)
    reboot(rig, 0, 1, 2)
    for n in range(3):
        for file in rig.node(n).iterdir():
            if file.name not in SEED:
                shutil.rmtree(file) if file.is_dir() else file.unlink()
    each(rig.start, range(3))
    need(until(lambda: "backup confirm" in rig.op("status", allow=ANY).stdout, 40), "the nodes do not wait")
    show(rig)
    for day in range(0 if CONTROL else 7 if "--week" in sys.argv else 1):
        told = each(lambda n: rig.back_up(n, allow=ANY), range(3))
        say(f"the timer: exit {told[0].returncode}, {said(told[0])!r}")
    say("backups of node 0:", [b["id"] for b in json.loads(run("backup", "list", "--from", rig.backups(0), "--json").stdout)])
    rig.op("down")
    for n in range(3):
        shutil.rmtree(rig.node(n) / "data")
    told = each(rig.restore, range(3))
    say(said(told[0]))
    each(rig.start, range(3))
    time.sleep(3)
    key = json.loads(rig.admin("status", "--json").stdout)["device_id"]
    say(said(rig.confirm(0, "--administrator", key)))
    say("the administrator:", said(rig.admin.try_sync(40)))
    sync = reader.try_sync(40)
    need(sync.returncode == 0, "the sync failed: " + said(sync))
    has, warned = "holed" in reader.shows("report"), any("warning" in done.stderr.lower() for done in told)
    verdict(has or warned, f"the tablet was told {said(sync)!r}; has the report: {has}; the restore warned: {warned}")
