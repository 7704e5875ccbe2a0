# plumbline-2: disks that are mounted late lose saved work at the next restart

Status: fixed.

**Found** by a tester, with `plumbline-2-disks-mounted-late-lose-saved-work-at-the-next-restart.py`. Three nodes reboot in turn. Each has rebuilt under the mount point when its disk comes, and goes on acking into files that are now hidden. After the next restart all three have old stores.

**Cause.** The store's identity was checked only as it was opened.

**Fix.** `RocksEngine.sync` compares the device and inode of the lock file that it holds with those that the path leads to, and fails the store if they differ. The check is in the engine, so it also covers notes for other nodes, and the mirror. The chores make it twice a second, so an idle node does not put off the discovery until its peers' disks are hidden too. The node then starts all over, and the mount is one lost disk.

**Test.** `FailingDiskTest.anFsyncFailsOnceThePathLeadsElsewhere`, and `SupervisorTest.aNodeStartsAllOverIfOneIsMountedWhileItRuns`. The simulation has no paths, so it cannot show this.

**Cost.** One `stat` for each fsync. For up to half a second the old engine can still make files by name in the mounted store, which is then treated as a backup and checked as it is read.
