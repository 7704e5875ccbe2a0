# ops-17: with nothing mounted, the daily backup went to the node's own disk

Status: fixed.

**Found by** the tester of limits, from reading `blindrelay-backup.service`. `RequiresMountsFor` waits only for mounts that are configured. With no entry in fstab, the backups succeeded, on the disk that they are meant to outlive.

**Fix.** The unit asserts that its target is a mount, and the set-up steps start it once by hand. `mountpoint` in the unit's own sandbox would not do, since `ReadWritePaths` makes the folder a mount there.

**Cost.** A host that has its backup disk mounted higher up, such as at `/var/backups`, needs a bind mount or an edited unit.

**Test.** `ServerStartTest.theDailyBackupNeverGoesToTheNodesOwnDiskForWantOfAMount` only reads the unit, and fails without the assertion. `systemd-analyze condition` refused the assertion for a path with no mount, and passed it for one with. I did not run the unit under systemd.
