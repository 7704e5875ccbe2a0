# edits-3: settling a crossed undo's conflict overwrote the whole list or text

Status: fixed.

**Found by** the tester of edits; it came with K27's fix. Bo picked the offered list, and Cy's unsynced edit of a row that nobody disputed became "removed while edited". Keeping it doubled the row.

**Cause.** A difference between the real and the intended list or text is one `value` conflict, and those are settled by overwriting.

**Fix.** `Reconciliation` leaves alone the rows and characters that both have. It removes what only one has, from both, and writes the chosen side's part anew. A plain diff against the real list would not do, since the edit also acts
on the intended one: choosing what shows would write nothing and settle nothing, and choosing a missing row would double it there. Writing the correction first was no good either: it ends the other listed conflicts, whose choices are then refused.

**Tests.** `CrossedWorkTest.aChoiceTouchesOnlyTheRowsAndWordsInDispute`, seen to fail first. The tester noted that no random test chose on a crossed document; `whateverIsChosenBeforeACorrectionIsStillThereAfterIt` does.
