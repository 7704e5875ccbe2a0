# purge-12: one ship's list erased its namesake's reports

**Found** by the tester of erasure. A list was confirmed on a device that gives the same name to another space.

**Cause and fix** are those of [purge-3](purge-3-retention-erases-a-corrected-report.md): no other space's document has the same heads. A line without heads must say `name~id` if the device knows two such spaces.

**Test.** `ErasureListTest.onlyAListOfTheExpectedFormErases` relabels a list for a ship with equal reports.
