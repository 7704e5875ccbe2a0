# pages-3: confirming a guessed row took back a shipmate's removals

Status: fixed. It came with the fix of [K13](k13-put-moves-a-note-to-another-row.md).

Found by the tester of the newest merge fixes; the cause and the proposal are theirs. Only overwriting the row settled a guess, so a choice wrote all of it anew. What a shipmate removed from it meanwhile came back with no conflict,
and a sub-row that she edited could double.

**Fix.** A choice writes a mark that settles the guesses it saw, and then only the members that differ or have conflicts of their own. With that alone, two opposite choices would blend in silence: one takes the note away, and the other puts
the old name back. So the mark is a guess too, and they conflict again. Before, they gave a blend with a conflict about one member, which the tester had seen once.

**Left.** The row is still written whole if it is an array, is too large for one change, or has another conflict at the same place.

**A row that two restore** has another cause: both copies' writes act on one original, and a removal took only those that it saw. Letting the removal of a plain member take the twin's equal write too was tried, and [undone](rows-1-a-removal-garbles-a-twins-typing.md).
Now [`TwinWrites`](rows-5-typing-in-a-row-that-several-restored-can.md) leaves the twin's write out only if, in the whole history, nobody has worked in it. A shipmate's typing keeps the member.
`CrossedWorkTest.aMemberThatIsRemovedFromARowThatTwoRestoredStaysRemoved` is back, and it and `RestoredRowTest.anObjectThatIsRemovedFromOneCopyStaysRemoved` failed first.

**Tests.** `SavedRowsTest.aChoiceOfAGuessedRowLeavesAShipmatesWorkInItAlone` and `oppositeChoicesOfAGuessedRowAreAConflictThatOffersBoth`, which I saw fail without the fix. `choicesAmongGuessesGiveOneStateInAnyOrder` guards the new mark.
