"""ops-15: nodes 3 and 4 were added after the others' backups. The restored cluster serves without them. Node 3 then starts, and node 4 never does.
Syncs must go on. --control: node 4 starts too."""
from lab import *

with Lab() as rig:
    tablet = rig.admin
    rig.back_up(0, 1, 2)
    rig.op("add", "--nodes", 2, "--timeout", 200)
    rig.burn(0, 1, 2, folders=True)
    rig.confirm(0, "--administrator", json.loads(tablet("status", "--json").stdout)["device_id"])
    rig.launch(0, 1, 2)
    need(tablet.try_sync(60).returncode == 0, "the restore failed")
    rig.launch(*((3, 4) if CONTROL else (3,)))
    time.sleep(45)
    tablet.put("deck", {"ok": True})
    synced = tablet.try_sync(40)
    say(rig.shown())
    if synced.returncode:
        say(said(rig.op("lost", "--node", 4, "--accept-data-loss", allow=ANY)))
        say("then:", said(tablet.try_sync(60)))
    verdict(synced.returncode == 0, said(synced))
