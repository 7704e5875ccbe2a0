# edits-5: the undo of one ordinary edit deleted an imported report

Status: fixed.

**Found by** the tester of edits; it came with office-2's fix. Once an import's last change had been undone by name, the undo of the next edit took all its other pieces along.

**Cause.** `UndoLog.nextUndo` took every piece that lay directly beneath the top of the stack.

**Fix.** It takes a piece only with the change that depends on it.

**Test.** `LargeImportTest.onceItsLastChangeIsUndoneItsOthersJoinNoLaterEdit`, seen to fail first.
