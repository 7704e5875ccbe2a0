#!/usr/bin/env python3
"""K19. A device with many spaces and a slow CPU, here a JVM that only interprets, needs longer for a round than any lease
lasts. Its sync must end by itself, with "current as of", and not repeat rounds until its time is up.
Control: the JVM compiles. Needs Spaces.java, javac and openbugs.py."""
from openbugs import *

with Rig() as rig:
    one_round = int(program("Spaces.java", rig.admin.home, "make", 3000, "rekey").split()[1])
    subprocess.run(["javac", "-cp", JAR, "-d", rig.dir, HERE / "Spaces.java"], check=True)
    done = subprocess.run(["java", "-XX:+UseSerialGC", "-Xmixed" if CONTROL else "-Xint", "-cp", f"{JAR}:{rig.dir}", "Spaces", rig.admin.home, "sync", "45"],
                          capture_output=True, text=True, timeout=300)
    need(done.returncode == 0, done.stderr[-400:])
    ended, sent, problems = done.stdout.strip().split(" ", 2)
    verdict(ended == "true" and "ran out of time" not in problems, f"current as of some time: {ended}, after sending {int(sent) / one_round:.1f} times what one round takes; {problems[:200]}")
