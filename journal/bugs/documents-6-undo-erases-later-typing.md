# Undoing any edit erased a shipmate's typing in another field

Status: fixed.

**Found by** the tester of documents. Ada undid a digit while Bo typed in the same number. Bo later typed a sentence there.
Ada changed another field and undid that, and the sentence was gone on both tablets, with no conflict.

**Cause.** An undo writes the difference between the real document and the intended one, which is merged apart. A correction
settles a stale clash by typing a space and erasing it. That space copies nothing, so it never entered the intended document.
Bo's typing named it as its place, and was skipped there like any operation that names a missing element. So was every
keystroke after it. The next undo erased the difference.

**Fix.** Such a character now enters the intended document as a hidden place (`Intended.noteCopies`). The intended document is
derived from the history, so a document that has already lost typing this way gets it back with its next undo or correction.

**Cost.** None that I know of.

**Test.** `UndoBesideOtherWorkTest.typingBesideASettledClashOutlivesTheUndoOfAnotherField`.
