# edits-4: a row that an undo had brought back was offered as removed, and keeping it doubled it

Status: fixed.

**Found by** the tester of edits. Ada removes a finding and undoes that, while Bo edits it. Until Ada's correction came, Bo was told that it was "removed while edited", beside the row itself.

**Cause.** The plain merge knows nothing of copies, and its conflicts were listed beside the differences from the intended document.

**Fix.** `Discrepancies` notes the removed items for which a copy shows. Their conflict is dropped if the intended row is what it offered, since the difference inside the copy offers that. Otherwise it moves to the copy, as another version
of that row. Only dropping it, as the tester proposed, would hide Bo's edit where Ada has written the same field. A choice in the copy also ends the conflict about the original.

**Test.** `CrossedWorkTest.aRowThatAnUndoReturnedIsNotOfferedAsASecondOne`, seen to fail first.
