#!/usr/bin/env python3
"""K23, what remains. A member hears of a new key from a writer's sync file, which has only the writer's sheet. After a restore
that member, who lacks the key, is the first to put the record back. The writer's edit under it is "saved". If the writer and the
administrator are then lost, another member must still be able to read it. Control: the writer puts the record back itself."""
from known import *

with Rig() as rig:
    devices = [rig.device(name) for name in ("ada", "bo", "cy", "leaver")]
    ids = {each["name"]: each["id"] for each in json.loads(rig.admin("device", "list", "--json").stdout)}
    crew = rig.dir / "crew"
    crew.mkdir()
    made = java(HERE / "Requests.java", crew, 400)
    need(made.returncode == 0, made.stderr[-500:])
    # Sheets hold 32 members in the order of their ids, so put most between the writer and the other two.
    writer, carrier, reader = sorted(devices[:3], key=lambda d: ids[d.name])
    first, second, third = (int(ids[d.name], 16) for d in (writer, carrier, reader))
    if third - second > second - first:
        writer, reader = reader, writer
    low, high = sorted([ids[writer.name], ids[carrier.name]])
    requests = sorted(crew.glob("*.json"), key=lambda file: not low < json.loads(file.read_text())["id"] < high)[:66]
    (rig.dir / "crew.csv").write_text("device,space,role,request\n" + "".join(f"{r.stem},{rig.space},reader,{r}\n" for r in requests))
    rig.admin("roster", rig.dir / "crew.csv", "--invites", rig.dir / "invites")
    for device in rig.admin, writer, carrier, reader:
        device.sync()
    back_up(rig)
    rig.admin("space", "remove", rig.space, "leaver")
    rig.admin.sync()
    writer.sync()
    if not CONTROL:
        writer("file", "write", rig.dir / "stick", "--space", rig.space)
        carrier("file", "read", rig.dir / "stick")
    restore_cluster(rig)
    report(carrier)
    writer.put("survey", {"hull": "CRACKED"})
    results = [report(writer, timeout=30) for _ in range(2)]
    status = writer("doc", "status", rig.space, "survey").stdout.strip()
    last = [report(reader) for _ in range(2)][-1]
    readable = "CRACKED" in reader.shows("survey")
    verdict(readable or status != "saved", f"the edit is {status}; another member can read it: {readable}; its sync says {last['problems']}")
