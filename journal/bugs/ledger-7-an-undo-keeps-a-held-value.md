# ledger-7: an undo kept a removed device's value in effect

**Found** by the tester of the project's record; the find is not ours. A removed tablet changes `detain` to `FIT TO SAIL`, and hands that to a shipmate who has not heard.
The shipmate overwrites it by mistake, and undoes that. The office read `FIT TO SAIL`, with no conflict.

**Cause.** An undo writes the old value as its author's own, and nothing told it from typing. The refusal `HELD` covers only work that is already held.

**Fix.** An undo names the changes that it takes back. `RestoredHeldWork` asks later the question that `HELD` asks at once, by the same code.
Where the undo left something other than the place would have held without it and its edit, a conflict offers that. An overwrite settles it, unless that is undone too.

**What we rejected.** Letting the undo lapse would show the slip. Letting both lapse needs to look ahead in the history, and would change a value by itself.

**Test.** `UndoBesideOtherWorkTest.whatAnUndoBroughtBackIsDisputedOnceItIsHeld` has fields, counters, objects, rows and texts. It replaces the test that 3d5b5da5 deleted.

**Cost.** An undo is about 20 bytes longer. A document with both held work and undos reads its history to list conflicts.

**Attachments.** `RestoredFile` disputes the file that an undo brought back. Once that is removed, it offers the one that had the name before. The test is `aFileThatAnUndoBroughtBackIsDisputedOnceItIsHeld`.

**Undos by 0.4.0** have no mark. `UnmarkedUndos` looks for an edit that leaves a place just as an earlier edit by its author found it, while the held work showed.
That also questions going back, and typing the old value again. It spares an author who knew of the hold, and a version that was signed since.

That missed an undo in a list or text that a shipmate had changed since the slip. So across others' edits, `FoundStates` asks whether the author's own edits come to nothing, counted in members, rows and sentences.
Across such edits it also questions a row that was removed and entered again elsewhere. Replaying the place without the others, once for each of their edits, would have been quadratic.
`RestoredHeldWorkTest` has the cases, and compares marked and unmarked undos in random stories; both failed before.

**Also found** while testing that. With two slips undone in turn, the conflict offered the first slip. And the dispute vanished if the row had been removed and restored.
The offer now leaves out all that was done and undone in between, and a dispute in a copied row moves to its list.

**Test** of both: `RestoredHeldWorkTest`. **Cost:** any document with held work reads its history for this once after loading, and each time while there is a dispute.
