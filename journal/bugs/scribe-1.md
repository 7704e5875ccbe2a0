# A moved report issued the hash of an internal key

**Found** by a tester, with the script `scribe-1-a-moved-report-issues-the-hash-of-an-internal-key.py`.

**How it showed.** A table was imported by an internal column, and the report moved to a form without it. The copy had the rows' ids, by which a guess of the key could be checked.

**Cause.** Only the present form was asked whether ids may go out.

**Fix.** `InternalPlace` counts those ids among what the earlier form kept in. Ids of the shape that the app makes are spared, since they follow from no cell. See [the decision](../emptied-since-the-move.md).

**Test.** `MovedReportTest.anIdThatMayComeFromAnInternalColumnDoesNotGoOut` failed without the fix.

**Cost.** Such rows need their ids removed or replaced before signing.
