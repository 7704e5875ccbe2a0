#!/usr/bin/env python3
"""K36. One node is given a map that nobody decided, which calls the other two lost. Once that node is shut down, those two
must still serve. Control: it restarts with the true map. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    rig.admin.sync()
    run("cluster", "set", "--dir", rig.cluster, "--replace-after", 0)
    file = rig.node(2) / "membership.json"
    need(until(file.exists, 30), "node 2 has no decided map")
    run("cluster", "stop", "--dir", rig.cluster, "--node", 2)
    if not CONTROL:
        charter = json.loads(file.read_text())
        false = charter["map"]
        false["version"] = 1000
        for node in false["nodes"][:2]:
            node.update(state="lost", changed=1000)
        for partition in false["partitions"]:
            partition["epoch"] = 1000
        file.write_text(json.dumps(charter))
    run("cluster", "start", "--dir", rig.cluster, "--node", 2, allow=ANY)
    time.sleep(10)
    run("cluster", "stop", "--dir", rig.cluster, "--node", 2, allow=ANY)
    rig.admin.put("survey", {"hull": "CRACKED"})
    result = report(rig.admin, timeout=60 if CONTROL else 20)
    verdict(result["up_to_date"], f"with the two honest nodes, up to date: {result['up_to_date']}; {result['problems'][:1]}")
