# ledger-5: two undone increments counted as one

**Found** by the tester of the project's record; the find is not ours. A count is 5. Two inspectors each add 1 and sync. Apart, each undoes their own. The count was 6, with no conflict.

**Cause.** Since [count-1](count-1-an-undone-increment.md), an undo wrote the number that its user saw. Both wrote 6, and equal values are no conflict.
That write also swallowed every other increment that it saw, which is [weave-3](weave-3-an-undo-swallows-an-increment.md).

**Fix.** An undo is an increment that names the change which it corrects. The counter keeps it under that change, and drops it if that change's increments are gone.
So a write cancels both or neither, in any order of arrival. A redo corrects the same change again.

**What we rejected.** Making equal writes a conflict: in weave-3 neither figure is right. Tying the correction to the number's write: keeping a rival container removes a write and leaves the counter, so two orders of arrival would have differed.
We then let an undo that writes a number back add an increment of 0, for later corrections to name. That caused [stamp-2](stamp-2-an-undo-comes-off-a-rival.md), and is gone.

**Wrong guess.** We kept the refusal for a number that had been written again. The random test showed that it is needless while the increment still counts.

**Tests.** `UndoneIncrementTest` has both stories, and a model of increments over 200 seeds, in place of the one that 3d5b5da5 deleted. 169 of its 207 cases failed before.
Its case of a shipmate's 20 expected a conflict of 5 and 20. It now demands 20 alone, which is the count had the increment never been made.

**Cost.** A new form of operation, which 0.4.0 cannot read. So bundles, founding records and Upgrade records have new kinds, and a device with 0.4.0 stops and asks for an upgrade.

An undo that crosses a number which another undo writes back is [stamp-1](stamp-1-an-undone-increment-is-lost.md).
