# A closed finding was carried as an open one

**Found** by a tester, with the script `field7-3`.

**How it showed.** The new version of the form called the tick by another key.

**Cause.** Only the new form was asked which tick closes a row.

**Fix.** The report's own form says whether a row was closed. A closed one goes on only together with its tick. If the old form did not say, the row is carried and its tick is named. See [the decision](../carrying-by-meaning.md).

**Test.** `CarryOverTest.noFindingIsDroppedOrReopenedInSilence`. Five of its six cases failed without the fix.

**Cost.** None.
