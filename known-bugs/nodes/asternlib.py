"""A mirror, driven through its commands."""
import json
import time

from rig import ANY, need, said, until
from rig.programs import CLI, run


def say(*words):
    print(time.strftime("%X"), *words, flush=True)


def with_recovery_key(rig, device, *args, **kw):
    return device(*args, "--recovery", rig.dir / "admin-recovery-key.json", env={"BLINDRELAY_RECOVERY_CODE": rig.recovery_code}, **kw)


class Mirror:
    def __init__(self, rig, name="m", cli=CLI):
        self.rig, self.dir, self.cli, self.log = rig, rig.dir / name, cli, rig.new_path()
        (self.dir / "admission.json").write_text(rig.admin("org", "admit-mirror", self("init").stdout.strip()).stdout)

    def __call__(self, verb, *args, **kw):
        return run("mirror", verb, "--dir", self.dir, *args, cli=self.cli, **kw)

    def start(self):
        self.process = self.rig.spawn(self.cli, "mirror", "run", "--dir", self.dir, stderr=self.log.open("w"))

    def stop(self):
        self.process.terminate()
        self.process.wait(60)

    def as_of(self):
        file = self.dir / "status.json"
        return json.loads(file.read_text())["current_as_of"] if file.exists() else 0

    def catch_up(self):
        begun = time.time()
        need(until(lambda: self.as_of() > begun, 90), f"the mirror is behind: {said(self('status', allow=ANY))} {self.log.read_text()[-900:]}")

    def flip_a_bit(self, store="data"):
        table = max((self.dir / store).rglob("*.sst"), key=lambda file: file.stat().st_size)
        content = bytearray(table.read_bytes())
        content[len(content) // 4] ^= 1
        table.write_bytes(content)

    def found(self, administrator, name="new", offset=20, **kw):
        hosts = [f"--host=127.0.0.1:{self.rig.port + offset + n}" for n in range(3)]
        return self("found", "--to", self.rig.dir / name, "--administrator", administrator.id(), *hosts, **kw)


def found_and_move(rig, mirror, administrator, *others):
    """The host vanishes. Returns what the founding said."""
    rig.operate("down")
    founding = said(mirror.found(administrator))
    rig.start_cluster_in(rig.dir / "new")
    for device in administrator, *others:
        with_recovery_key(rig, device, "org", "move", rig.dir / "new/cluster.json", "--former-is-gone")
        device.sync()
    return founding
