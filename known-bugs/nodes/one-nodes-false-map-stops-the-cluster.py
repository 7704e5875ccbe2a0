"""K36. One node is given a map that nobody decided, which calls the other two lost. Once that node is shut down, those two
must still serve.

Control: it restarts with the true map.
"""
import json
import time

from rig import ANY, CONTROL, Rig, need, until, verdict

with Rig() as rig:
    rig.admin.sync()
    rig.operate("set", "--replace-after", 0)
    file = rig.node(2) / "membership.json"
    need(until(file.exists, 30), "node 2 has no decided map")
    rig.operate("stop", "--node", 2)
    if not CONTROL:
        charter = json.loads(file.read_text())
        false = charter["map"]
        false["version"] = 1000
        for node in false["nodes"][:2]:
            node.update(state="lost", changed=1000)
        for partition in false["partitions"]:
            partition["epoch"] = 1000
        file.write_text(json.dumps(charter))
    rig.start(2, allow=ANY)
    time.sleep(10)
    rig.operate("stop", "--node", 2, allow=ANY)
    rig.admin.put("survey", {"hull": "CRACKED"})
    result = rig.admin.sync_result(60 if CONTROL else 20)
    verdict(result["up_to_date"], f"with the two honest nodes, up to date: {result['up_to_date']}; {result['problems'][:1]}")
