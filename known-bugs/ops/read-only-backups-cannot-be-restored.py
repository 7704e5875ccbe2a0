"""ops-2: backups on a read-only disk can be neither listed nor restored. Needs root: it mounts in a namespace of its own."""
from ops import *

with Ops() as rig:
    rig.admin.put("hull", {"ok": True})
    rig.admin.sync()
    rig.back_up(0)
    mount = 'mount --bind "$0" "$0" && mount -o remount,bind,%s "$0" || exit 99; exec "$@"' % ("rw" if CONTROL else "ro")
    def there(*args):
        done = run("-m", "sh", "-c", mount, rig.backups(0), CLI, "backup", *args, "--from", rig.backups(0), cli=shutil.which("unshare"), allow=ANY)
        need(done.returncode != 99 and "unshare" not in done.stderr, "cannot mount")
        return done
    listed, restored = there("list"), there("restore", "--dir", rig.dir / "new")
    verdict(restored.returncode == 0, f"list: exit {listed.returncode}; restore: exit {restored.returncode}, {said(restored)}")
