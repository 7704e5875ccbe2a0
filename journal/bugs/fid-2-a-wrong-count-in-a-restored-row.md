# fid-2: crossing undos left a wrong count in a restored row

**Found** by the tester of the fix of [stamp-1](stamp-1-an-undone-increment-is-lost.md). In a row that an undo had brought back, 505 showed for 500, with no conflict.

**Cause.** `CrossedCount` left out every undo. A restored row is a copy, whose only figure is in an undo.

**Fix.** `StandingSteps` leaves an undo out only together with its edit. The undo that made the row counts, and so does one that takes back work in the original row. If that work is an increment, its amount comes off, and the sum that the undo wrote is ignored.

**Also found,** by the new model. Two devices each increment, overwrite and undo the overwrite. Each undo wrote a sum without the other's increment, and equal sums had no conflict. Any number that an undo wrote across another write is now worked out again.
Increments whose figure was removed are no longer offered as a count.

**Tests.** `RestoredCountTest` is that model; it also passed 12,000 seeds. `UndoneIncrementTest` has each case.

**Cost.** A document with an undo and a number that was written twice at once reads its history to list conflicts.
