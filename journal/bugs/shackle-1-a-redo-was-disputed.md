# shackle-1: An undo of 0.4.0 was disputed though it had been redone

**Found by** the tester of the fix of ledger-7, which caused it. A report that 0.4.0 had signed after Undo and Redo became amended, with nothing held in it.

**Cause.** A redo looks like an undo of the undo, and no undo counted as settling anything.

**Fix.** `UnmarkedUndos` drops an undo that a later one has taken back.

**Test.** `RestoredHeldWorkTest.anUnmarkedUndoIsDisputedOnlyWhileItIsNotRedone`.
