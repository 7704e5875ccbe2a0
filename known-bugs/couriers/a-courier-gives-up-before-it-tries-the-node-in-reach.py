"""keel-5. Six sound nodes. From the courier's office only one is in reach, and calls to the rest get no answer.
One connection to any node is enough (SAV21), so each of twelve deliveries must succeed, as a tablet's sync from there does.

Control: calls to the rest are refused at once.
"""
import json
import socket

from rig import CONTROL, Rig, need, verdict

with Rig(nodes=6) as rig:
    tablet, visitor = rig.crew(tablet="writer", visitor="writer")
    tablet.put("survey", {"hull": "CRACKED"})
    file, cluster, silent = tablet.write_file(), json.loads(rig.map.read_text()), []
    for port, node in enumerate(cluster["nodes"][1:], rig.port + 60):
        node["address"] = f"127.0.0.1:{port}"
        silent += [] if CONTROL else [socket.create_server(("127.0.0.1", port), backlog=512)]
    seen_from_there = rig.file(json.dumps(cluster))
    visitor("org", "connect", seen_from_there)
    need(visitor.sync_result(60)["up_to_date"], "a tablet cannot sync from there either")
    couriers = [rig.spawn(rig.cli, "file", "deliver", file, "--cluster", seen_from_there, "--receipts", rig.new_path(), "--json") for _ in range(12)]
    failed = [" ".join(said.split()) for one in couriers for said in [one.stdout.read()] if one.wait()]
    verdict(not failed, f"{len(failed)} of 12 deliveries failed, where a tablet syncs; {failed[:1]}")
