# rows-10: two people removed different copies of a row, and both went

Status: fixed.

**Found** by the Figures seed 99091251, with rows that have no `id`.

**How it showed.** Ada and Bo each remove a row and undo that, so it is there twice. Ada keeps both, and changes a figure in the first. She then removes the second.
Meanwhile Bo goes back to before the copies, which removes the first. Each sees one row. After a sync there was none, and no conflict.

**Cause.** Removing a copy chooses the other, so that a shipmate's removal of that is a conflict. But keeping a copy overwrites it, and an overwrite made the item forget
its origin and lineage. After that only equal content told that the two were copies, and only if they had been inserted apart.
So removing and restoring one of them lost the link too, even for rows with an `id`.

**Fix.** An overwrite ends the copies' conflict, but forgets nothing. A removal compares the rows as if none had been overwritten. A row that is written anew passes on
its lineage's *root*, the tag that it had before any overwrite. Rows with one `id` are copies, whoever inserted them.

**Not chosen.** Comparing the kept rows' values would need no new state, but fails once they share none. Choosing every overwritten row at each removal
would give false conflicts to any program that saves rows with `set`.

**Cost.** An overwritten row keeps its origin in the snapshot, up to 18 bytes. If it is written anew, its mark is 11 bytes longer. Tags are as before, so stored marks mean the same.

**Test.** `KeptCopiesTest`. Four of its seven cases failed without the fix.
