# tiller-3: Ctrl-Z and a key still dropped the notes

Status: fixed.

The tester of the app's newest fixes found it. It is a gap in the fix of [galley-3](galley-3-a-key-settles-away-the-notes.md), which I had seen and thought too rare.

**Cause.** An undo is made on the present version, so the field went over to the winner, and the next key settled the conflict.

**Fix.** While the field shows the user's side of a conflict, Ctrl-Z is refused, and the page says so.

**Dropped on paper.** Undoing in the page, by putting back the text from before the step, would erase what a shipmate had typed during it.

**Cost.** She must erase by hand, or leave the field first.

**Test.** `SlipsTest.typingOnInNotesThatWereOverwrittenMeanwhileSettlesNothing`. I saw it fail without the fix.
