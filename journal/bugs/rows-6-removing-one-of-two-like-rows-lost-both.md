# rows-6: removing one of two like rows lost both

Status: fixed.

The fixer of [rows-5](rows-5-typing-in-a-row-that-several-restored-can.md) saw a row vanish in a random test that went back on a document before its correction. A tablet that has itself repaired nothing writes no correction until it edits, so the real client can do that.

**How it showed.** Ada and Bo each go back to a row. Ada removes hers, and goes back again. Cy reads both by file, and sees the row twice. He removes one, or goes back. After a sync the row was gone, with no conflict.

**Cause.** Bo's row is a twin of the one that Ada removed, so the intended document has only her second. If Cy removes that one, the correction removes the other.

**Fix.** `StrayTwins`: a removal does not count while its author sees a like item, with that `id` or value, that the intended document has already lost. It counts once the author removes that too.

**Wrong guesses.** Two random tests of going back found nothing in 16,000 seeds; a third did at one of 12,000. My first rule brought the row back after both were removed, since a twin that joins later does not know of the first removal.

**Cost.** An undo or a correction prints each item that was removed from a list with copies.

**Tests.** `AfterGoingBackTest.removingOneOfTwoLikeItemsLeavesOne` failed at 30 of 60 seeds without the fix. `removingBothLeavesNone` refused the first rule.
