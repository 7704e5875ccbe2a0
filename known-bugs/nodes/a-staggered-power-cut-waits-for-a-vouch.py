"""ledger7-14. Six nodes in three zones have notaries, and three voters. One node loses power 40 s before the rest. Then all come back with
sound disks, but for a voter in another zone. Every partition has two replicas, so an edit must be saved with no operator.

Control: all lose power at once.
"""
import json
import time

from rig import ANY, CONTROL, Rig, need, verdict
from rig.disks import reboot


class Zoned(Rig):
    def start_cluster_in(self, folder, *_):
        hosts = [arg for n in range(self.size) for arg in ("--host", f"127.0.0.1:{self.port + n}/zone-{n % 3}")]
        self.operate("init", "--org", self.org, *hosts, folder=folder)
        super().start_cluster_in(folder)


with Zoned(nodes=6) as rig:
    time.sleep(20)  # The nodes choose their notaries.
    voters = json.loads(rig.operate("status", "--json").stdout)["voters"]
    need(len(voters) == 3, f"the voters are {voters}")
    dead, partitions = voters[0], rig.partitions(0)
    for n in range(40):
        space, = (one for one in rig.admin.ask("space", "list") if one["name"] == rig.space)
        replicas = partitions[(int(space["id"][:16], 16) >> 1) % len(partitions)]["replicas"]
        early = next((node for node in replicas if node not in voters), None)
        if dead in replicas and early is not None:
            break
        rig.space = f"ship-{n}"
        rig.admin("space", "create", rig.space)
    rig.admin.sync()
    rig.admin.put("survey", {"hull": "CRACKED"})
    if not CONTROL:
        rig.kill(early)
        time.sleep(40)
    rig.kill(*(n for n in range(6) if CONTROL or n != early))
    reboot(rig, *range(6))
    for n in range(6):
        if n != dead:
            rig.serve(rig.node(n))
    result, status = rig.admin.sync_result(100), rig.admin.status_of("survey")
    print(rig.operate("status", allow=ANY).stdout)
    verdict(status == "saved", f"after up to 100 s the edit is {status}; {result['problems'][:2]}")
