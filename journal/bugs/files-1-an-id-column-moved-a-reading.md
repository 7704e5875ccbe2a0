# files-1: a column `id` moved a reading to another point

**Found** by the tester of files, who also gave the cause. A sheet numbered its lines under `id`. After a line was inserted, a tablet's 6.5 for Keel showed at Deck.

**Cause.** The import found rows by its key but wrote `id` like any cell, and saving pairs rows by `id`.

**Fix.** Unless `id` is the key, no cell changes it, and `RowIds` gives a new row one that is free. With a form, line numbers are not used even then: two offices' sheets would give different points one id. Ignoring every id was the first idea, but an export would not come back as it was.

**Test.** `MisreadSheetsTest.aStoredRowKeepsItsIdAndANewOneGetsItsOwn`.
