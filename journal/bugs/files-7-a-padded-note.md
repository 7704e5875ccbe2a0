# files-7: a note under the rows became a report

**Found** by the tester of files, who also gave the cause. `Printed by the fleet desk,,` made a document.

**Cause and fix.** Empty cells were counted. A new key alone, under the last fuller row that is no total, is now refused.

**Cost.** A real last row with only a key needs another cell, or another place.

**Test.** `MisreadSheetsTest.aPaddedNoteIsNoRow`.
