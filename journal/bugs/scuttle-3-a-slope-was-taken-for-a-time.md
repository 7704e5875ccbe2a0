# scuttle-3: 1:75 was taken for a respelling of 2:15

**Found** by the tester of the app's and the import's fixes, as a regression of porthole-2. An import refused the slope `1:75` over a stored `2:15`, and beside it as a key.

**Cause.** Both sides were read as a count of minutes.

**Fix.** A spreadsheet writes no hour with more than 59 minutes, so such a cell is someone's own. The other way round stays refused: a spreadsheet may carry a stored `1:90` over to `02:30`.

**Tests.** Two new cases of `MisreadSheetsTest.aRespelledDateIsRefusedAndACorrectedOneIsNot` failed without the fix. No spreadsheet was run.

**Cost.** None.
