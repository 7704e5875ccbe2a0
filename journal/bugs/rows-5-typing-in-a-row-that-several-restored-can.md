# rows-5: typing in a row that several restored could double

Status: fixed.

The tester of the newest merge fixes found it, and the cause. After three tablets restored one row, an unrelated undo made its note `old crackcrack` in 3 of 40 reports, and most no longer offered the first typist's word.

**Cause.** Each copy of the row writes every member to the one original. The equal strings stayed rivals, so typing in one made a conflict with the others, and later typing could bring one of those into the text.

**Fix.** `TwinWrites` leaves an equal string out of the intended document if someone has typed in another, and nobody in it. If people typed in two, both stay, with a conflict, as before.
The same rule fixes the rest of [pages-3](pages-3-confirming-a-guessed-row.md). The proposal was to make one string a copy of the other; but an editor who had only the later one cannot erase the earlier one's letters.

**Wrong guesses.** What counts as typing in a string took three tries, and the new random test refused two. Counting every splice that names it counted a correction's own erasures, so the next undo brought a conflict back.
Counting every adoption counted those that only follow an undone splice, and doubled the note again. What counts is whose letters were in the real text as it was spliced.

**Cost.** An undo or a correction in such a document merges the history once more.

**Tests.** `RestoredRowTest.typingInOneCopyShowsOnce` failed at each of 600 seeds without the fix. `theNoteIsNeverGarbledNorDoubledInSilence` failed at 67 of 6,000 without it, and at none with it.
