# rows-4: two saves still doubled a row beside a like one

Status: fixed.

The tester of the newest merge fixes found it; the cause and the proposal are theirs. It was a gap in the fix of [pages-6](pages-6-two-saves-doubled-a-row.md). Adding the third row afterwards also made an open conflict vanish.

**Cause.** `Lookalikes` knew only present values, and needed one that only the copies had.

**Fix.** A row without an id that a save, an undo or going back writes as a new item is marked with its `Lineage`: a tag of the row's first item. Two rows with one tag are a conflict, whatever they hold now.
The mark names the first item, not the one replaced, since the state forgets removed items, and a row may be saved several times. Overwriting a row starts a new lineage, so keeping both still ends the conflict.

**Kept.** The comparison of values, wherever lineage is in doubt: after a choice, an overwrite, or a save whose row was as like two that went. So the new rule takes away few of the old conflicts; see [rows-3](rows-3-different-rows-are-offered-for-removal-as-copies.md).
A hostile writer can forge a tag, and gains a conflict that it could raise anyway.

**Cost.** About 20 bytes for each such row in a change, and 9 in a snapshot. Writing the mark reads the snapshot's page that has the row's first change.

**Tests.** In `SavedRowsTest`, I saw `twoSavesOfARowAreAConflictBesideALikeRow`, `copiesThatNoLongerShareAValueAreNotBothLost` and the random `aRowShowsOnceOrInConflictAmongSavesUndosAndReturns` fail without the fix.
`NoEditIsLostTest` no longer excuses a word that was there twice when someone saved over a conflict. It still excuses those that someone chose, or went back, to have twice.
