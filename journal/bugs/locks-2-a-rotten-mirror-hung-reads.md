# locks-2: one rotten key made a read spin for ever

Status: fixed.

**Found by** the tester of the device's newest fixes, who also gave the cause. After one flipped bit in the key of a mirror, `doc status` never returned.

**Cause.** A search that a rotten key misleads can start too early, and SQLite checks only a scan's upper bound. Scans of rows dropped what lay outside their range, but those of mirrors and bodies did not.
So a caller that read by pages got the same page again and again. My test for [locks-5](locks-5-tidying-destroyed-hidden-photos.md) showed that a change of passphrase spun likewise.

**Fix.** All scans of a device go through `KeyOrder`, which stops at a key that is out of range or out of order, and names `device salvage`.

That broke an older test. A rotten key can hide the mark that all rows have mirrors, and the opening's attempt to make them now stopped, so the salvage left a stray row. It now reads the mark once the trees are in order.

**Cost.** Two comparisons and a copy of the key for each scanned row, which I did not time. A key out of order, which a scan used to pass over, now asks for a salvage.

**Test.** `SqliteEngineTest.aScanThatARottenKeyHasMisledGivesNoRowFromBeforeItsStart`. I saw it fail first.
