# An internal note and photo went out after a small edit

**Found** by a tester, with the script `scribe-2-an-internal-note-and-photo-go-out-after-a-small-edit.py`.

**How it showed.** A report was moved to a form without `x-internal`, and was rightly not signed. With one more sentence and photo it was, and the customer got the old ones. In the script `scribe-2b`, the words came from an inspector at sea who still had the old form.

**Cause.** The fix of [clerk-8](clerk-8.md) compared whole values.

**Fix.** Such a place goes out only after it was emptied, and written anew by people who had seen that and the move. See [the decision](../emptied-since-the-move.md).

**Test.** `MovedReportTest.noWordThatWasWrittenAsInternalGoesOutAndEmptyingItsFieldAlwaysHelps`, with 40 random histories of two devices, failed at seed 3 without the fix. So did `aPhotoThatIsAddedDoesNotLetTheOthersOut`.

**Cost.** Overwriting such a text is no longer enough: it takes two edits. One more merge of the history when a place that was internal would go out.
