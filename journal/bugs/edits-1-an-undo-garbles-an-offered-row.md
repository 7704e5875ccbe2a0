# edits-1 and edits-2: a conflict offered a row with its letters in the wrong place

Status: fixed.

**Found by** the tester of edits. Ada removes a finding, undoes that, and someone types `12.5` in it while another removes it. The conflict offered `12.5Plate is  mm thick`, at once (edits-2) or after any later undo (edits-1).

**Cause.** Typing in a copy is translated to its original, by that text's sequence in the intended document. Once the item was removed there, the sequence was gone, and `Translation.placeOf` fell back on the start.

**Fix.** While the intended document's steps are kept for rebuilding conflicts, its lists keep their removed items' slots, and go on applying edits to them. The tester proposed mapping the place without a sequence. I did not try that: whether
"after this character" is the right place depends on what else hangs there.

**Test.** `CrossedWorkTest.typingInARowThatAnUndoReturnedIsOfferedAsItWasTyped`, seen to fail first.
