# stamp-2 and stamp-7: undoing an increment in a number that an undo wrote

**Found** by the tester of the document fixes. One adds 4 to 500, mistypes, and undoes twice, while a shipmate writes 5000. The conflict offered 4996. And after an undo by 0.4.0, the next was refused (stamp-7).

**Cause.** The first fix of [ledger-5](ledger-5-two-undone-increments-count-as-one.md) filed the correction under the undo that had written the number back. The shipmate's write had not seen that, and a counter is added to every rival.

**Fix.** That part is taken back: in such a number, the undo writes the sum, as in 0.4.0. Our test of two such undos went with it, and that case is part of [stamp-1](stamp-1-an-undone-increment-is-lost.md).

**Test.** `UndoneIncrementTest.anUndoInANumberThatAnUndoWroteAgainLeavesAShipmatesFigureWhole`.
