# slipway-7: the systemd units could not write a linked `data/`

Status: fixed by the manual of systemd. Neither the bug nor the fix was run under systemd.

**Found by** the tester of the operator's tools, from reading the units.

**How it would show.** `data/` may be a link to another disk, but the node and its backup would find that disk read-only. With `data/` a mount, they could start before it was mounted.

**Cause.** `ProtectSystem=strict` leaves only the named folders writable, and a link leads out of them. `RequiresMountsFor` named only the folder above.

**Fix.** Both units have `ProtectSystem=full`, and require the mounts of `data/`. A link must not lead into `/home` or `/tmp`, which they hide.

**Weighed and dropped.** Adding `data/` to `ReadWritePaths`. That can make a plain `data/` a mount inside the unit alone, and the node would then put its checkpoint where a `backup create` from outside does not look.

**Cost.** Outside `/usr`, `/boot` and `/etc`, only file permissions limit what the node's user can write.

**Test.** `ServerStartTest` checks the two units' text.
