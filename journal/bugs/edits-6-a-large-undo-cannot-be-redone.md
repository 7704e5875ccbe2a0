# edits-6: a large import could be undone, but not redone

Status: fixed.

**Found by** the tester of edits. The undo of a new import is a few bytes, and empties the document. Its redo must write every row, and was refused for being over 192 KiB.

**Cause.** A reversal had to fit in one change. For the same reason, a large correction was skipped in silence.

**Fix.** A reversal that does not fit writes as much of its start as does (`ReversalPart`), with a mark that leaves the document crossed. Corrections then finish it, in the same transaction, each planned on what the last left.
A string that is too long alone is written empty, and typed by the next parts. Splitting one plan into pieces would have needed every id of a new item renamed across changes.

**Cost.** Each part merges the history again. A shipmate who has only some parts sees part of the value, with a conflict that offers all.

**Test.** `LargeImportTest.itsUndoCanBeRedoneAndUndoneAgain`, seen to fail first.
