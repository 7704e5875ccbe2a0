"""quay-1: as in depot-9, node 0 has the only copy of an acked edit and photo, fails to read them, and is rightly kept while it is removed.
It is stopped to mend the disk, and starts once while that is not mounted (data/ is empty). Then it starts with the mended disk.
--control: it does not start in between. --unattended: the command has timed out, and the voters decide.
--index: its index loses a file instead, it sets the store aside by itself, and is then restored from its backup."""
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
    rig.op("add", "--no-wait")
    removal = rig.op_start("remove", "--node", 0, *(["--timeout", 2] if "--unattended" in sys.argv else []))
    need(wait_for(lambda: "is kept" in log(rig, 0) and rig.status()["nodes"][0]["partitions"] == 0, 150), "node 0 does not keep it")
    time.sleep(5)
    stop(rig, 0)
    data, away = rig.node(0) / "data", rig.dir / "unmounted"
    if "--index" in sys.argv:
        next(data.rglob("CURRENT")).unlink()
    else:
        data.rename(away)
        data.mkdir()
    need(wait_for(lambda: rig.status()["nodes"][0]["needed"], 20), "status does not call it needed")
    if not CONTROL:
        rig.launch(0)
    gone = lambda: all(n["node"] != 0 or n["standing"] != "draining" for n in rig.status()["nodes"])
    wait_for(gone, 100 if "--unattended" in sys.argv else 40 if "--index" in sys.argv else 15)
    say("remove:", removal.poll(), "node 0:", rig.log(0, 4), rig.shown())
    rig.op("stop", "--node", 0, allow=ANY)
    shutil.rmtree(data)
    rig.restore(0) if "--index" in sys.argv else away.rename(data)
    say("with its disk again:", said(rig.launch(0)[0]))
    time.sleep(20)
    say("node 0:", rig.log(0, 3))
    reader("org", "connect", rig.cluster / "cluster.json")
    report = [sync(reader, timeout=20) for _ in range(2)][-1]
    got = attachment(rig, reader, "survey", "bow.jpg")[0]
    verdict("frame 12" in reader.shows("survey") and got == photo,
            f"the reader shows {reader.shows('survey').strip()!r}; up to date: {report['up_to_date']}, {report['problems']}")
