#!/usr/bin/env python3
"""K51. A tablet frees a space once its edit is acked, and the cluster is restored to before that edit. Its next sync must warn,
though it does not follow the space. Control: it follows the space again."""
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


with Rig() as rig:
    ada = rig.device("ada")
    ada.put("survey", {"hull": "sound"})
    ada.sync()
    back_up(rig)
    ada.put("survey", {"hull": "CRACKED"})
    ada.sync()
    ada("space", "unfollow", rig.space, "--free")
    restore_cluster(rig)
    if CONTROL:
        ada("space", "follow", rig.space)
    results = [report(ada, timeout=30)]
    warnings = [warning for result in results for warning in result["warnings"]]
    shown = ada.shows("survey").strip()
    verdict("CRACKED" in shown or bool(warnings) or not results[-1]["up_to_date"],
            f"up to date: {results[-1]['up_to_date']}; it reads {shown}; warnings: {warnings}")
