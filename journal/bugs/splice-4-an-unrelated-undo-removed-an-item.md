# splice-4: an unrelated undo took an overwritten item out of its list

Status: fixed.

The tester of the newest merge fixes found it. Two tablets go back, and one undoes that. Later someone overwrites a restored item. The next undo of anything moved that item into a conflict.

**Cause.** `Withdrawals` keeps an undone insertion as a removal if the item shows only by others' edits. It knew that the other tablet had inserted the item too only from that tablet's write, which the overwrite had ended.

**Fix.** It notes the twin's insertion itself.

**Test.** `AfterGoingBackTest.anOverwrittenItemStays` failed at 21 of 30 seeds without the fix.
