# stamp-1 and stamp-8: an undone increment was lost, or changed the number's spelling

**Found** by the tester of the document fixes. Ben adds 5 to 500. Apart, he undoes that, and Anna undoes a slip. The count was 505, with no conflict. And 12.50, incremented and undone, read 12.5 (stamp-8).

**Cause.** Anna's undo writes 505, which cancels Ben's increment and so drops his correction. And every sum lost its trailing zeros.

**Fix.** The state notes where an increment was undone. If that undo crossed a write, `CrossedCount` merges the place without undos and undone edits, and a conflict offers the result if it differs.
A counter that a correction has brought to zero shows the number as it was written. Earlier releases made no corrections, so their values stay.

**Tests.** The cases of `UndoneIncrementTest` that name these bugs, one of them over 200 seeds.

**Cost.** The user chooses a count that could be worked out. A document with concurrent edits and an undone increment reads its history to list conflicts.
