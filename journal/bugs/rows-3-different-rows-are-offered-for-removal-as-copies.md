# rows-3: different rows were offered for removal as copies

Status: fixed.

The tester of the newest merge fixes found it; the cause and the proposal are theirs. It came with the fix of [pages-6](pages-6-two-saves-doubled-a-row.md). One restored a row while a shipmate edited another with the same `state`;
or two rows that were once saved apart later got the same value.

**Cause.** `Lookalikes` compared present values, and one shared string was enough.

**Fix.** Values are not compared where the rows' [lineages](rows-4-two-saves-still-double-a-row-beside-a.md) say that they differ.

**Still asked.** Where lineage cannot tell, a conflict is safer than a silent double: for rows that choices wrote, and for rows of different first changes that two devices each restored by going back.
One of those may be the other, typed anew.

**Tests.** `SavedRowsTest.aRestoredRowIsNoCopyOfALikeOneThatAShipmateEdits` and `differentRowsThatWereSavedApartAreNoCopiesOnceTheyShareAValue`, which I saw fail without the fix.
