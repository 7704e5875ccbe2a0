# A choice that was once internal could never be signed

**Found** by a tester, with the script `scribe-3-a-value-that-was-once-internal-can-never-be-signed.py`.

**How it showed.** A new form made a rating public and required. Removing it and choosing it again did not lift the refusal.

**Cause.** The fix of [clerk-8](clerk-8.md) compared values, and a choice cannot be reworded.

**Fix.** The history is asked whether the place was emptied since the move. See [the decision](../emptied-since-the-move.md).

**Test.** `MovedReportTest.aChoiceThatWasInternalIsSignedOnceItIsMadeAgain` failed without the fix.

**Cost.** See [scribe-2](scribe-2.md).
