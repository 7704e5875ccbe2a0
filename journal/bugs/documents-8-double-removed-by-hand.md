# A finding that two devices brought back was lost if someone removed the double

Status: fixed.

**Found by** the tester of documents. Ada and Bo each brought a finding back. The office saw it twice and removed the first, while
an author's tablet removed the second. The list was empty, with no conflict.

**Cause.** Both were ordinary removals, of two unrelated items.

**Fix.** That of [K31](k31-item-brought-back-twice.md). The copies are one family, and removing a member while another shows
removes nothing from the intended document. A finding that 0.2.0 lost in this way is only in the history.

While there I found, by `ReversalTest`, that a copy counted as showing even after its list had been overwritten, so the removal of
the last one was ignored. `Copies` now notes overwrites.

**Test.** `TwinsTest.removingEitherCopyLeavesOne`.
