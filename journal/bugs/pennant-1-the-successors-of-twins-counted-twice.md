# pennant-1: an increment and its undo, made again after a restore, gave -5 for 0

**Found** by the tester of the local API, feeds and imports. The fix of [signal-10](signal-10-a-retry-counted-twice-after-a-restore.md) caused it.

**Cause.** Twins had to have the same dependencies. The two increments counted once, but each undo followed its own, so both undos counted.

**Fix.** Twins have one name, by which later changes are compared. An undo is known by what it corrects, whatever came between, and needs no id if the increment has one.
A change is no twin of one that it saw, so an undo after a redo counts. Increments in different rows are no twins.

Increments that one try undoes together, and the other one by one, are no twins. They [raise a conflict](cleat-4-a-new-undo-passes-for-a-twin.md).

**Tests.** `TwinsTest` makes random queues of increments, undos and redos twice, and compares sums, orders and snapshots.

**Cost.** Such a write takes about 192 bytes of memory, up from 128, and an undo of it as much.
