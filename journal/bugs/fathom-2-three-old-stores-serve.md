# fathom-2: nodes that all knew their stores to be old served from them

**Found** by the tester of the core and the operator's tools.

**How it showed.** Three hosts rebooted in turn without their disks, and each node rebuilt on its mount point. An edit was saved. All then started on the old disks, and a tablet was "up to date" without the edit. Rolling every `data/` back to a copy did the same.

**Cause.** Each node knew from `last-fsync` that its store was old, but `RestoreRule` called it intact.

**Fix, test and cost** are those of [restores-3](restores-2-an-old-store-counted-as-whole.md), which is the same bug with two stores: see `DoubleLossStoriesTest.aStoreThatIsKnownToBeOldCountsAsRestored`. We ran both forms on real processes after that fix. The sync waits, and backups are refused. Disks that are put back one at a time still need no operator.
