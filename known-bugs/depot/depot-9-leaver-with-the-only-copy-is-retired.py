"""depot-9: as in servers-7, node 0 has the only copy of a photo, and fails to read it. It is being removed, and rightly keeps that partition.
Its reads then hang for 15 s before they work again. With --restart it is instead stopped for 10 s, to mend the disk as its log says.
--control: its reads just work again. --at COMMIT: another build."""
from disklib import *
from lab import CLI, Lab, say, said

with Lab() as rig:
    reader, writer = rig.device("reader"), rig.device("writer")
    time.sleep(4)
    stop(rig, 2)
    writer.put("survey", {"hull": "crack in frame 12"})
    photo = attach(rig, writer, "survey", "bow.jpg", 200_000)
    need(sync(writer)["up_to_date"], "it was not saved")
    rig.back_up(0)  # So that the next start reads no log.
    stop(rig, 0, 1)
    shutil.rmtree(rig.node(1) / "data")
    disk = FaultyDisk(rig, 0)
    disk.start()
    need(wait_for(lambda: "catching" in rig.status()["nodes"][0]["state"], 30), "node 0 did not open its store")
    disk.set(body_reads=-1000)
    rig.start(1, 2)
    rig.op("wait", "--timeout", 90)
    rig.op("add", "--timeout", 100)
    removal = rig.op_start("remove", "--node", 0)
    need(wait_for(lambda: rig.status()["nodes"][0]["partitions"] == 0, 150), "node 0 was not drained")
    time.sleep(15)
    need(removal.poll() is None and "is kept" in log(rig, 0), "node 0 did not keep its copy")
    if "--restart" in sys.argv:
        stop(rig, 0)
        time.sleep(10)
        disk.set(body_reads=0)
        rig.launch(0)
    elif not CONTROL:
        disk.set(hang_reads=1)
        time.sleep(15)
    disk.set(hang_reads=0, body_reads=0)
    time.sleep(20)
    say("remove:", removal.poll(), "node 0:", rig.log(0, 3))
    report = [sync(reader, timeout=20) for _ in range(2)][-1]
    got = attachment(rig, reader, "survey", "bow.jpg")[0]
    verdict("frame 12" in reader.shows("survey") and got == photo,
            f"the reader shows {reader.shows('survey').strip()!r}; up to date: {report['up_to_date']}, {report['problems']}")
