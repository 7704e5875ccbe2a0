# After a local snapshot, crossed undos were never completed

Status: fixed.

**Found by** the tester of documents. Two tablets undid the same edits while apart, and each then typed 1,100 keystrokes. No
number of syncs brought the finding back, and a word stayed doubled. With 100 keystrokes all was right.

**Cause.** To spare long documents the read of their history, the check for a needed correction looked only at the changes after
the local snapshot. An undo inside the snapshot was not seen, and the document's mark was deleted.

**Fix.** Whether a correction is due is now part of the merged state (`Crossings`), so no snapshot hides it, and every device
gives the same answer. A marked change vouches for the document if it saw every undo that did something, all that it did not see
follows those, and the same changes are held as were for its author. If none does, the document is crossed. A correction is then
always written, even one with nothing to change, since that is what ends the state. An undo starts from a snapshot only if the
document is not crossed: before, such an undo could hide a crossing of an earlier one.

A device that has lost its mark in this way looks at all the documents in which it has undone something once, at its first sync
or close.

**What I dropped.** My first design kept a log position for each document, and asked whether later arrivals follow the device's
undos. It needed further state for holds, for keys that arrive late and for corrections, and no other device could have known
what it knew. I wrote none of it.

**Cost.** Snapshots are of version 3, so each document is replayed once after the upgrade, and indexes are rebuilt. A sync that
brings work concurrent with an undo reads the document's whole history, also where the snapshot used to be enough, and adds one
small change. Work that follows the undo now costs nothing; a short document used to be merged twice for it.

**Test.** `UndoBesideOtherWorkTest.undosThatLieInSnapshotsAreCompleted`.
