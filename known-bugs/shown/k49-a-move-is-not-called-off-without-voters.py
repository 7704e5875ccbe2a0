#!/usr/bin/env python3
"""K49, the rest. Node 5 of six is removed. While a space's partition moves, all of the five voters die but one stayer.
Two of its three old replicas run, so an edit there must be saved. Control: the same nodes die with no move."""
from openbugs import *

LEAVER, VOTERS = 5, {0, 1, 2, 3, 4}

with Rig(nodes=6) as rig:
    partitions = decided_map(rig, LEAVER)["partitions"] or json.loads((rig.cluster / "cluster.json").read_text())["partitions"]
    for n in range(20):
        space, = (one for one in json.loads(rig.admin("space", "list", "--json").stdout) if one["name"] == rig.space)
        number = (int(space["id"][:16], 16) >> 1) % len(partitions)
        if LEAVER in partitions[number]["replicas"]:
            break
        rig.space = f"ship-{n}"
        rig.admin("space", "create", rig.space)
    survivor = min(partitions[number]["replicas"])
    rig.admin.sync()
    rig.admin.put("survey", {"hull": "CRACKED"})

    def moves():
        maps = [decided_map(rig, node)["partitions"] for node in (survivor, LEAVER)]
        return all(one and "from" in one[number] for one in maps)

    if not CONTROL:
        rig.spawn([CLI, "cluster", "remove", "--dir", rig.cluster, "--node", LEAVER])
        need(until(moves, 180, 0.02), "the move did not begin")
    rig.kill(*VOTERS - {survivor})
    need(CONTROL or moves(), "the move had ended")
    result = report(rig.admin, timeout=40)
    status = rig.admin("doc", "status", rig.space, "survey").stdout.strip()
    verdict(status == "saved", f"with two old replicas running, the edit is {status}; {result['problems'][:2]}")
