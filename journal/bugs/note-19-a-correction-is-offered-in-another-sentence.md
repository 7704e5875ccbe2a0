# note-19: a conflict offered a correction in another sentence

Status: fixed.

**Found** by reading the Figures story 300020200. The judge passes it, since it does not look for garbles in a conflict's outcomes.

**How it showed.** Bo erases `Keel sound at 12 mm.` and adds `Hatch pitted at 12 mm.`, while Ada erases the sentence between them. That is one conflict. Before anyone chooses, Ada corrects the hatch's figure to 4.
The conflict then offered `Keel sound at 4 mm.`, which nobody wrote, beside her true version.

**Cause.** An outcome takes over later edits of the words that its author did not change. `LaterTyping` found the later edits by their characters' identity, but the author's own changes by spelling.
So the hatch's `at 12 mm.` passed for the keel's.

**Fix.** Both are found by identity, with one method.

**Cost.** A word that was erased and typed again is another word, so a later edit of it is not carried over to a version that has the old one. The text that shows always has the edit.

**Test.** `SentenceConflictTest.aLaterCorrectionIsNotCarriedOverToAnotherSentenceWithTheSameFigure` failed without the fix.
