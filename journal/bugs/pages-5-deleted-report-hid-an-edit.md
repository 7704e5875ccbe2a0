# pages-5: a deleted report's conflict left out an edit that lay beside an undo

Status: fixed. It was a remainder of [edits-9](edits-9-a-deletions-conflict-leaves-out-an-edit.md).

**Found** once by the fuzzer of the tester of the newest merge fixes. Once `NoEditIsLostTest` deleted documents too, it was most of the 54 losses in 3,000 histories.

**Cause.** The deletion's conflict offered the outcomes of a conflict inside only if the plain merge had that conflict, and credited the outcome to an edit that the deleter had not seen. An undo or a correction writes such
a value anew, or leaves its conflict to be worked out from the history. Restoring the report showed the edit; confirming the deletion buried it unseen.

**Fix.** It offers every outcome that the report would offer once restored, those of unseen edits first, still at most 16.

**Cost.** Conflicts that the deleter had seen now add outcomes too.

**Test.** `CrossedWorkTest.aDeletionsConflictOffersWhatAnUndoMadeARival`, which I saw fail without the fix.
