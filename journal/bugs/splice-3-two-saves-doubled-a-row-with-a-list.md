# splice-3: two saves doubled a row with one label and a list

Status: fixed.

The tester of the newest merge fixes found it, and the cause. It was a gap in the fix of [rows-4](rows-4-two-saves-still-double-a-row-beside-a.md). Two tablets correct a row's only label, and save. The row showed twice, with no conflict.

**Cause.** `Row.mayBe` asked for an equal string, or for most members. An equal list beside the label was neither, so the new rows got no lineage.

**Fix.** An equal list that is not empty counts as a string does. That decides no edit's place, only which rows are offered as versions of one.

**Test.** `SavedRowsTest.twoSavesOfARowWithOneLabelAndAListAreAConflict`, which I saw fail without the fix.
