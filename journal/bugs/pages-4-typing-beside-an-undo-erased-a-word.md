# pages-4: typing beside a shipmate's undo erased an earlier word

Status: fixed.

**Found** as a lead by the tester of the newest merge fixes, whose fuzzer drives three real apps: 5 of 600 documents lost a word. Bo types in a string that Cy overwrites and types in. After a sync
Bo types on, while Cy undoes her typing. Bo's first word was then in neither the value nor a conflict.

**Cause.** Without Cy's typing her string is a plain value, which hides Bo's word. An editor erases hidden text before it splices a string, so the intended document did that on Bo's behalf. But on Bo's screen the word had shown.

**A second form**, found by the widened `NoEditIsLostTest`. A string loses a conflict, and its author had typed in it and undone that. Someone types in the winner, and the conflict stays. The next correction dropped it:
the intended document erased the loser, lest the undone splice pull it into the text.

**Fix.** `Translation` erases hidden text only if a reversal that the author had could have hidden it, and the real text did not show it to them. For the loser it forgets the undone splice, and erases nothing.

**Two of the tester's losses were none.** In one, a shipmate wrote over the very field whose conflict offered the word. In the other, he removed the row. The fuzzer did not excuse them, since another conflict offered the word a little longer.
The others are [pages-5](pages-5-deleted-report-hid-an-edit.md) and [pages-7](pages-7-two-choices-garbled-a-word.md).

**Why the random test missed it.** Its edits were spread over three nested keys, so four seldom met in one string. `inOnePartOfAReport` keeps to one list or text, with saves, going back, deletions and rows without ids.
Of its first 3,000 histories, 54 lost a word and 11 doubled one. (Those counts are from a copy that seeds each step apart, so that a history can be shrunk.)

**Tests.** `CrossedWorkTest.typingBesideAnUndoErasesNothingThatShowed` and `typingEndsNoConflictWithAStringWhoseSpliceWasUndone`. I saw both fail without the fix.

**Two more forms** came up in longer runs, each about once in 10,000 histories. The hidden text was a rival string in which a shipmate was typing, or redoing her typing. It now counts as hidden text only for an author who had that
typing in effect. `aSpliceErasesNoRivalThatAShipmateIsTypingIn` and `norOneWhoseTypingAShipmateIsRedoing` failed first.

A third: a copy that a concurrent redo had put into the text made a splice seem to be of that string. Only characters that the author had now count. `anOverwriteThatIsRedoneHidesNoEarlierTyping` failed first.
