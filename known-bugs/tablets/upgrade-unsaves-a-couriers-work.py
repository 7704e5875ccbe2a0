"""At sea, a courier's receipts save a tablet's report under f9c3d0b0. The tablet is upgraded, and sends another courier.

The report is on all three servers, so it must stay saved, and fresh receipts must be taken (SEA-8, QRY-11, SYNC-14).
The control runs this version from the start. --old never upgrades.
"""
from faults import *

with Rig(cli=CLI if CONTROL else released("f9c3d0b0")) as rig:
    t1 = rig.device("t1")

    def courier(name):
        t1("file", "write", rig.dir / name)
        run("file", "deliver", rig.dir / name, "--cluster", rig.cluster / "cluster.json", "--receipts", rig.dir / f"{name}.receipts", cli=rig.cli)
        return t1("file", "read", rig.dir / f"{name}.receipts", allow=ANY)

    status = lambda: t1("doc", "status", rig.space, "hull").stdout.strip()
    t1.put("hull", {"notes": "crack"})
    need(courier("first").returncode == 0 and status() == "saved", "the first courier did not save it")
    if not CONTROL and "--old" not in sys.argv:
        rig.stop_cluster()
        rig.cli = t1.cli = CLI
        rig.start_cluster()
    print("after the upgrade:", status(), "|", said(t1("status")))
    t1.edit("hull", [{"op": "add", "path": "/verdict", "value": "DETAIN"}])
    reads = [courier(name) for name in ("second", "third")]
    print(*("receipts: " + said(read) for read in reads), sep="\n")
    verdict(status() == "saved" and reads[-1].returncode == 0, f"the host has lost nothing, and after two more couriers the report is {status()}")
