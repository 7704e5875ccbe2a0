# An undo beside a held edit made every command crash

Status: fixed.

**Found by** the tester of documents. Two tablets removed a finding that lay beside a removed tablet's held one, and both
undid that. After they synced, every command on both ended with an `ArrayIndexOutOfBoundsException`.

**Causes.** There were three.

1. A reversal was planned on the whole stored history. The real document leaves out held changes on which nobody has built.
   So the plan could name a held item as its neighbour.
2. `History.renumber` took "not found", which is -1, for a change's number.
3. Corrections are written after each sync and at each close, and only `BlindrelayException` was caught there. The mark that
   asks for the correction stayed, so every command ran into it again.

**Fix.**

1. Reversals are planned on the past of the document's heads (`History.upTo`), and `Reversal` refuses to write on any other heads.
2. `renumber` refuses.
3. Each document's correction is a transaction of its own. Whatever it throws, the others and the command go on, and it is
   tried again after the next sync.

A tablet that is stuck in this way still has its mark, and writes the correction at its first sync or close.

**Cost.** None that I know of.

**Test.** `UndoBesideOtherWorkTest.anItemThatBothRemovedReturnsBesideAHeldOne`.
