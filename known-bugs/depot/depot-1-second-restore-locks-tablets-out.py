"""depot-1: a whole cluster is restored twice from the same backups, and no key was ever rotated.
The first `backup confirm` has the operator's key, the second has not. --control: both have it. --at COMMIT: another build."""
from lab import *

with Lab() as rig:
    tablet, key, safe = rig.admin, rig.cluster / "operator.key", rig.dir / "operator.key"
    tablet.put("hull", {"ok": True})
    tablet.sync()
    rig.back_up(0, 1, 2)
    for second in (False, True):
        rig.burn(0, 1, 2)
        away = second and not CONTROL
        if away:
            key.rename(safe)
        if second:  # On new machines, this time.
            rig.burn(0, 1, 2, folders=True)
        say(said(rig.confirm(0)))
        if away:
            safe.rename(key)
        rig.launch(0, 1, 2)
        synced = tablet.try_sync(45)
        need(second or synced.returncode == 0, "the first restore failed")
    say(rig.shown())
    verdict(synced.returncode == 0, said(synced))
