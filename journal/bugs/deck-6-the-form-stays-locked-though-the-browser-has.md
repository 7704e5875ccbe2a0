# deck-6: the form stays locked though the browser has every photo

Status: fixed.

The tester of the app's newest fixes found it; the cause and the proposal are theirs. It was a gap in the fix of [bridge-1](bridge-1-a-photos-file-has-gone.md). Nothing was lost.

**Cause.** After a failure the draft forgot which files it had stored, and tried to read the missing one again each time.

**Fix.** It forgets only those that failed or are gone. If the storage does not say what it has, the draft forgets none of the others, and does not call itself kept until it knows.

**Test.** `UnsentWorkTest.theFormUnlocksOnceThereIsRoom…`. I saw it fail without the fix. Its first form never filled the storage, since it set the quota after the page's first write.
