# holds-2 and holds-6: a large undo exhausted a tablet's heap

Status: fixed.

**Found** by the tester of holds and snapshots, who also gave the causes. Undoing the removal of a list of 1 MB ran out of memory in 128 MB (holds-2). If the office made that undo, and it crossed a tablet's edit, every command on the tablet did (holds-6).
Both came with undos of several changes; before, such an undo was refused.

**Cause.** `Copies` had two records for each character that an undo brought back, some 300 bytes, and counted them against no limit. A reversal also planned all of its work before it cut that down to one change, and kept its two merged documents while the next part made two more.

**Fix.** Copies to which nothing has happened are kept as runs of ids (`CopyRuns`). The others count against the heap, and past that the undo is refused, or the tablet warns that it cannot check the result. Planning stops after one change's worth, and a planned reversal keeps only its history.

Counting alone would have been simpler, but by my estimate would have refused undos of 100,000 characters, which worked.

**Left.** The merged documents each have their own limit, and their sum has none.

**Test.** `SmallHeapTest.theRemovalOfALongListIsUndone`. I saw it fail without the fix.
