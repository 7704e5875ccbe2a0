#!/usr/bin/env python3
"""K37. A cluster is restored from backups of different ages: the grant survives, and its notice does not.
The grantee must not be "up to date" without the space. Control: the granter syncs first."""
import hashlib
from openbugs import *


def back_up(rig, *nodes):
    for n in nodes or range(rig.size):
        run("backup", "create", "--dir", rig.node(n), "--to", rig.dir / f"backup-{n}")


def restore_cluster(rig):
    """The manual's restore of a whole cluster, each node from its newest backup."""
    rig.stop_cluster()
    for n in range(rig.size):
        shutil.rmtree(rig.node(n) / "data")
        run("backup", "restore", "--dir", rig.node(n), "--from", rig.dir / f"backup-{n}")
    run("backup", "confirm", "--dir", rig.node(0))
    run("cluster", "up", "--dir", rig.cluster)


with Rig(nodes=4) as rig:
    partitions = json.loads((rig.cluster / "cluster.json").read_text())["partitions"]

    def replicas(id):
        return set(partitions[(int.from_bytes(id[:8], "big") >> 1) % len(partitions)]["replicas"])

    space = replicas(bytes.fromhex(json.loads(rig.admin("space", "list", "--json").stdout)[0]["id"]))
    for n in range(20):  # Three tablets in four have their inbox elsewhere than the space.
        tablet = rig.enrol(f"tablet-{n}")
        key = bytes.fromhex(json.loads((rig.dir / "request.json").read_text())["id"])
        only_space = space - replicas(hashlib.sha256(b"\x08" + key).digest())
        if only_space:
            break
    rig.admin.sync()
    back_up(rig)
    rig.admin("space", "add", rig.space, tablet.name, "--role", "writer")
    rig.admin.put("notice", {"tank 3": "DO NOT ENTER"})
    rig.admin.sync()
    time.sleep(5)  # For the third copy.
    back_up(rig, *only_space)
    restore_cluster(rig)
    if CONTROL:
        need(report(rig.admin, timeout=60)["up_to_date"], "the granter could not sync")
    result = [report(tablet, timeout=30) for _ in range(2)][-1]
    has = "DO NOT ENTER" in tablet.shows("notice")
    verdict(has or not result["up_to_date"], f"the grantee is up to date: {result['up_to_date']}; has the space: {has}; "
            f"its warnings: {result['warnings']}")
