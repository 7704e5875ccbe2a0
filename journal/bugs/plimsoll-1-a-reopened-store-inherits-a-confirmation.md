# plimsoll-1: a reopened store inherited the confirmation

**Found** by the tester of the fixes for stores.

**How it showed.** Restored and confirmed nodes served. Their disks failed, and were unmounted under them. The nodes reopened empty stores that lay on the mount points, and a tablet was "up to date" with nothing.

**Cause.** Only a process's start judged the store. Its confirmed name then held for whatever it opened later.

**Fix.** Each opening is judged. The node starts all over if the store has another label, is a stand-in or empty, or lacks an fsync that this process has shown.

**Test.** In `SupervisorTest`, all six cases of another store failed before.

**Cost.** Starting all over resets the node's counters. That now also follows a reopening that finds fsynced rows lost.
