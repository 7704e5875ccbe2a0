#!/usr/bin/env python3
"""A device is killed after five edits have returned. Then the start of its log is damaged. It must refuse to open, or show all five.

--control damages the second sector instead.
"""
from davitlib import *

D = Path(SCRATCH.name)
home = D / "tablet"
run("--home", home, "org", "create", "Tidewater")
run("--home", home, "space", "create", "s")
run("--home", home, "doc", "put", "s", "d", stdin='{"n":0}')
(D / "Edit.java").write_text('''
import java.nio.file.Path;
import org.blindrelay.client.*;
class Edit {
  public static void main(String[] a) throws Exception {
    Device device = Device.open(Path.of(a[0]), Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray()), DeviceOptions.defaults());
    for (int n = 1; n <= 5; n++) device.space("s").document("d").put("{\\\\"n\\\\":" + n + "}");
    Runtime.getRuntime().halt(9);
  }
}'''.replace("\\\\", "\\"))
killed = java(D / "Edit.java", home)
need(killed.returncode == 9, killed.stderr)
log = (home / "store.db-wal").read_bytes()
cases = {"untouched": log, "second sector overwritten": log[:512] + b"\xff" * 512 + log[1024:]} if CONTROL else {
    "first sector zeroed": bytes(512) + log[512:], "first sector random": os.urandom(512) + log[512:], "cut to nothing": b""}
silent = []
for name, damaged in cases.items():
    shutil.copytree(home, D / name)
    (D / name / "store.db-wal").write_bytes(damaged)
    got = run("--home", D / name, "doc", "get", "s", "d", allow=ANY)
    say(name, said(got), sorted(os.listdir(D / name)))
    if got.returncode == 0 and json.loads(got.stdout) != {"n": 5}:
        silent.append(name)
verdict(not silent, f"five edits went in silence: {silent}")
