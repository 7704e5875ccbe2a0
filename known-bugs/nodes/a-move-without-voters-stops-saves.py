"""K49. Node 5 of six is removed. While a space's partition moves, all of the five voters die but one stayer. Two of its three
old replicas run, so an edit there must be saved.

Control: the same nodes die with no move.
"""
from rig import CONTROL, Rig, need, until, verdict

LEAVER, VOTERS = 5, {0, 1, 2, 3, 4}

with Rig(nodes=6) as rig:
    partitions = rig.partitions(LEAVER)
    for n in range(20):
        space, = (one for one in rig.admin.ask("space", "list") if one["name"] == rig.space)
        number = (int(space["id"][:16], 16) >> 1) % len(partitions)
        if LEAVER in partitions[number]["replicas"]:
            break
        rig.space = f"ship-{n}"
        rig.admin("space", "create", rig.space)
    survivor = min(partitions[number]["replicas"])
    rig.admin.sync()
    rig.admin.put("survey", {"hull": "CRACKED"})

    def moves():
        return all("from" in rig.partitions(node)[number] for node in (survivor, LEAVER))

    if not CONTROL:
        rig.spawn(rig.cli, "cluster", "remove", "--dir", rig.cluster, "--node", LEAVER)
        need(until(moves, 180, 0.02), "the move did not begin")
    rig.kill(*VOTERS - {survivor})
    need(CONTROL or moves(), "the move had ended")
    result, status = rig.admin.sync_result(40), rig.admin.status_of("survey")
    verdict(status == "saved", f"with two old replicas running, the edit is {status}; {result['problems'][:2]}")
