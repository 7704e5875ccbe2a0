"""depot-6: `backup confirm` is run on two hosts at the same time. One of them starts late, after one order was decided.
--control: only the first host confirms. --at COMMIT: another build."""
from lab import *

with Lab(nodes=4) as rig:
    tablet = rig.admin
    tablet.put("hull", {"ok": True})
    tablet.sync()
    rig.back_up(0, 1, 2, 3)
    rig.burn(0, 1, 2, 3)

    def confirm(n):  # Through a link, so that it finds no cluster's folder beside it, as on a host of its own.
        (rig.dir / f"host-{n}").symlink_to(rig.node(n))
        run("backup", "confirm", "--dir", rig.dir / f"host-{n}", cli=CLI)
        file = rig.node(n) / "confirmed.json"
        return json.loads(file.read_text())["map"]["version"] if file.exists() else n

    time.sleep(6.4 - (time.time() - 1735689600) % 6.4)  # Generations are cut into steps of 6.4 s.
    versions = each(confirm, (2,) if CONTROL else (2, 3))
    need(CONTROL or versions[1] - versions[0] == 1, f"they fell into different steps: {versions}")
    rig.launch(0, 1, 2)
    time.sleep(8)
    rig.op("set", "--replace-after", 0)
    rig.launch(3)
    time.sleep(20)
    tablet.put("deck", {"ok": True})
    synced = tablet.try_sync(40)
    say(rig.shown())
    verdict(synced.returncode == 0, said(synced))
