# splice-5: keeping both copies of a row lost the edited one

Status: fixed.

The tester of the newest merge fixes found it; the cause and the proposal are theirs. Two tablets go back to a row without an id. A third gets both by file, before any correction, edits one copy, and chooses to keep the other.
The correction left only the unedited one, with no conflict.

**Cause.** Once one twin is edited, each looked like a doubled row. Keeping one overwrites it, and in the intended document that replaced the edit of the other.

**Fix.** Rows that stand for one original have no such conflict of their own while they wait for the correction. Their list has one, which offers both rows, or one with the edits of both.

**Tried.** Leaving out the conflict for every row of a list that waits. `SavedRowsTest.removingACopyBeforeACrossedUndoIsCorrectedLosesNoRow` refused that: those rows are not one.

**Test.** `AfterGoingBackTest.keepingBothCopiesOfARowKeepsTheEditOfEither` failed at each of 30 seeds without the fix.
