#!/usr/bin/env python3
"""K40. 150 devices with equal backlogs arrive within 8 s at nodes that get a tenth of one core. They must be served about
oldest first: at most 1 in 20 may end 5 s after one that came 2 s later. Control: the nodes are not slowed.
Needs Crowd.java and openbugs.py."""
from openbugs import *

DEVICES = 150

with Rig() as rig:
    crowd = rig.spawn(["java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-cp", JAR, HERE / "Crowd.java",
                       rig.admin.home, rig.dir, DEVICES, 50], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    need(crowd.stdout.readline().strip() == "ready", "Crowd.java failed")
    pids = [int((rig.node(n) / "pid").read_text()) for n in range(rig.size)]
    core = random.choice(sorted(os.sched_getaffinity(0)))
    for pid in [] if CONTROL else pids:
        subprocess.run(["taskset", "-a", "-p", "-c", str(core), str(pid)], capture_output=True)
    syncs = []
    reader = threading.Thread(target=lambda: syncs.extend(line.split() for line in crowd.stdout), daemon=True)
    reader.start()
    crowd.stdin.close()
    end = time.monotonic() + 45
    while not CONTROL and len(syncs) < DEVICES / 2 and time.monotonic() < end:
        for how, seconds in (signal.SIGSTOP, 0.18), (signal.SIGCONT, 0.02):
            for pid in pids:
                os.kill(pid, how)
            time.sleep(seconds)
    reader.join(200)
    need(len(syncs) == DEVICES, f"only {len(syncs)} syncs ended")
    times = [(int(start), int(end)) for start, end, _ in syncs]
    overtaken = sum(any(start + 2000 < later and sooner + 5000 < end for later, sooner in times) for start, end in times)
    verdict(overtaken <= DEVICES / 20, f"{overtaken} of {DEVICES} devices were overtaken; the longest wait was {max(e - s for s, e in times) / 1000:.0f} s")
