# stanchion-1

Status: open. `known-bugs/run stanchion-1` shows it.

**Found** by the tester of the servers' fixes. A cluster that went back to 0.4.0 waits after its second upgrade, unless each `last-fsync` was deleted.

**Cause.** `FsyncNote.isAheadOf` takes any other run for an older one, which counts as a restore since the fix of restores-3.
