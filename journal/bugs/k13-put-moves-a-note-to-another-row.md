# K13: `put` took one row for another, and moved a shipmate's note to it

Status: fixed. What a `put` meant cannot be known, so a note that may have moved is now a conflict.

**Found** while rows were first paired (see [pairing-rows](../pairing-rows.md)). Ada saves `[{part: "bow", mm: 12}]` as `[{part: "aft", mm: 12}]`, meaning another row. Bo meanwhile notes a crack on the bow.
Everyone showed the aft as cracked, with no conflict.

**Cause.** Correcting a row and replacing it give the same two lists. No pairing can be right for both, and nothing recorded that it had been a guess.

**Fix.** Where `put` or an import replaces or removes a plain value in a row that no id or label names, it writes a `GuessMark` in the row. A list item keeps its last guesses, and the last edits that may have crossed one
(`Guesses`). For such an item `GuessedRow` reads the history, and offers the row as each author had it, unless what shows is one of those. Work that was held for the guesser counts as crossing. Only overwriting the row settles it.

**Considered and dropped.** Leaving such rows unpaired needs no mark, and makes the note a `removed` conflict. But two people who save the same row would then each remove it and insert their own: two rows, and no conflict.

**Cost.** About 9 bytes for each guessed row. Two people who edit different members of one unnamed row at once, one of them by `put`, now get a conflict, with the merged row shown first.
What earlier releases saved has no marks, and stays as it is: their bytes do not tell a `put` from a `set`.

**Tests.** `SavedRowsTest.anEditOfARowThatWasOnlyGuessed...` and `aGuessThatCrossesAdmittedWork...`, seen to fail on the old code. `guessesGiveOneStateInAnyOrder...` runs 200 random histories.
