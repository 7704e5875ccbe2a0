# rows-2: after an undone choice, removing each copy of a row lost it

Status: fixed.

The tester of the newest merge fixes found it, in 3 of 3 runs; the cause and the proposal are theirs. It was a gap in the fix of [pages-6](pages-6-two-saves-doubled-a-row.md).

**Cause.** Removing one copy marks the others as chosen, so that a shipmate's removal of those is a conflict. It looked for them among the rows that the list itself shows to be doubled. After an undo
the conflict is only a reopened one, which is worked out from the history, so none was marked.

**Fix.** The other copies are the like rows of that list whose listed conflicts offer their removal, whatever raised those.

**Test.** `SavedRowsTest.norAfterAChoiceBetweenThemWasUndone`, which I saw fail without the fix.
