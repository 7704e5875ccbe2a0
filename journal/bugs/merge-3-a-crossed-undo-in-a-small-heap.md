# merge-3: a small heap showed a crossed undo's wrong value with no conflict

Status: fixed. Where even part of the history does not fit, every read says that the result is unchecked.

**Found** in the code, while K27 was fixed: `Discrepancies` took "too large" for "none".

**Fix.** It then merges only the keys of the document that may differ (`ContestedKeys`): those that a reversal, a choice or an undone edit touched, where some work was concurrent with one of them. Finding those keeps no operation in memory.

**What has no fix.** The intended value under one key is a function of that key's whole history. If that alone outgrows the heap, the device cannot compute it. It warns, and a larger device that edits the document corrects it.
Refusing to list conflicts was the other choice; in a fleet of small tablets that would have blocked settling the others for good.

**A wrong first try.** With no key left to merge, the intended document had no edit at all, counted as never created, and gave a false "should be deleted". The random comparison below found it at seed 49.

**Tests.** `SmallHeapTest.aCrossedUndoIsAConflictThoughTheHistoryDoesNotFit`, seen to fail without the fix. `CrossedWorkTest` checks on 400 random histories that both ways give the same.
