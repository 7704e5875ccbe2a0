"""astern-3. A mirror's rebuild is killed, and its failing disk spoils the half-made store too. It must start again.

Control: the half-made store is sound.
"""
import os

from asternlib import Mirror
from rig import CONTROL, Rig, need, until, verdict

with Rig() as rig:
    mirror = Mirror(rig)
    mirror.start()
    rig.admin.put("report", {"hull": "pitted"})
    rig.admin.doc("attach", "report", "film", rig.file(os.urandom(40_000_000)))
    rig.admin.sync()
    mirror.catch_up()
    mirror.stop()
    mirror.flip_a_bit()
    mirror.start()
    aside = mirror.dir / "data.damaged"
    until(lambda: aside.exists() and any(mirror.dir.glob("data/segments/*.segment")), 60, 0.001)
    mirror.process.kill()
    mirror.process.wait()
    need(aside.exists() and not (aside / "SALVAGED").exists(), "the kill missed the rebuild")
    if not CONTROL:
        manifest = next(mirror.dir.glob("data/MANIFEST*"))
        content = bytearray(manifest.read_bytes())
        content[20] ^= 1
        manifest.write_bytes(content)
    for _ in range(2):
        mirror.start()
        need(until(lambda: mirror.process.poll() is not None or " runs" in mirror.log.read_text(), 90), "it neither runs nor ends")
        if mirror.process.poll() is None:
            verdict(True, "it runs")
    verdict(False, "each start ends with: " + mirror.log.read_text().splitlines()[-1])
