# seam-1: an edit of one copy of a row goes with a removal in the other

Status: fixed.

The fuzzer of the tester of merges found it, in the hands of the tester of the last merge fixes; ff670be9 has it too. I showed it on the real programs, in 8 of 8 reports.

**How it shows.** Two people go back to a version with a removed row. A third gets both by file, and sees the row twice, with a conflict. He writes a new note in one copy, and removes the other copy's note. After the correction there is one row, with no note and no conflict.

**Cause**, which I did not trace. The copies count as one, so the removal seems to act on the same member as the write, which its author had seen. [splice-5](splice-5-keeping-both-copies-lost-the-edited-one.md) and [rows-6](rows-6-removing-one-of-two-like-rows-lost-both.md) were like it.

**Fix.** Copies no longer count as one, and no correction is written: see [undo.md](../undo.md). Letting a removal take only the writes that its copy showed was not tried.

**Test.** `UndoCasesTest.removingAMemberFromOneCopyOfARowLeavesItInTheOther`.

**Other stories** of that fuzzer were not followed up. Of 2,495, seven failed its check of going back, six doubled something, three reopened a conflict, two changed an offer, and one garbled an outcome; ff670be9 had as many or more of each.
