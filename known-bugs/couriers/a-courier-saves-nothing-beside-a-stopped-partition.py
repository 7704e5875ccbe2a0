"""keel-1. Six nodes, two of them dead, which stops the partition of one of a tablet's two spaces. A courier takes the tablet's file.
The report in the other space, whose replicas serve, must be saved (SAV11, COU4). A plain sync does save it.

Control: only one of the two nodes dies.
"""
import base64
import os

from rig import ANY, CONTROL, Rig, need, said, verdict
from rig.programs import run

with Rig(nodes=6) as rig:
    partitions, tablet = rig.partitions(0), rig.device("tablet")
    for n in range(7):
        rig.admin("space", "create", f"ship-{n}")
    spaces = sorted(rig.admin.ask("space", "list"), key=lambda one: one["id"])  # As a file has them.
    replicas = {one["name"]: set(partitions[(int(one["id"][:16], 16) >> 1) % len(partitions)]["replicas"]) for one in spaces}
    names = list(replicas)
    pairs = [(a, b) for at, a in enumerate(names) for b in names[at + 1:] if len(replicas[a] - replicas[b]) >= 2]
    need(pairs, "no two spaces lie far enough apart")
    stopped, sound = pairs[0]
    dead = sorted(replicas[stopped] - replicas[sound])[:2]
    for name in {stopped, sound} - {rig.space}:
        rig.admin("space", "add", name, "tablet", "--role", "writer")
    rig.admin.sync(), tablet.sync()

    rig.space = stopped
    for day in range(12):  # A report a day there, and each day's sync file replaces the last.
        tablet.put(f"day-{day}", {"readings": base64.b64encode(os.urandom(18_000)).decode()})
        tablet.write_file()
    rig.space = sound
    tablet.put("survey", {"hull": "CRACKED"})
    file, receipts = tablet.write_file(), rig.new_path()

    rig.kill(*dead[:1] if CONTROL else dead)
    courier = run("file", "deliver", file, "--cluster", rig.map, "--receipts", receipts, allow=ANY)
    tablet("file", "read", receipts, allow=ANY)
    by_courier = tablet.status_of("survey")
    tablet.try_sync(30)
    by_sync = tablet.status_of("survey")
    need(by_sync == "saved", f"a plain sync leaves it {by_sync} too")
    verdict(by_courier == "saved", f"with nodes {dead[:1] if CONTROL else dead} dead, the report on nodes {sorted(replicas[sound])} is {by_courier} after the courier, "
            f"and {by_sync} after a sync; the courier exits with {courier.returncode}: {said(courier)}")
