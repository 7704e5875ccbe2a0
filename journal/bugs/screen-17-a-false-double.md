# screen-17: a renamed row was said to be there twice

**Found** by the tester of the app, who also gave the cause. P1 was renamed and imported again, and the report could not be signed.

**Cause and fix.** The id followed from the key, though the renamed row still had it. `RowIds` hashes again until the id is free, so two devices still arrive at the same one. See [files-1](files-1-an-id-column-moved-a-reading.md).

**Test.** `MisreadSheetsTest.aRenamedRowIsNoCopyOfTheOneThatTakesItsKey`.
