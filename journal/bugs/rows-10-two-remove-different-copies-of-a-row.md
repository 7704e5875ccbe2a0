# rows-10: two people remove different copies of a row, and both go

Status: open. `known-bugs/run rows-10` shows it on real tablets.

**Found** by the Figures seed 99091251, with rows that have no `id`.

**How it shows.** Ada and Bo each remove a row and undo that, so it is there twice. Ada keeps both, and changes a figure in the first. She then removes the second.
Meanwhile Bo goes back to before the copies, which removes the first. Each sees one row. After a sync there is none, and no conflict.

**Likely cause, not traced.** Since the fix of rows-8, removing a copy chooses the other. These two are no longer equal, so each removal counts as that of an ordinary row.
Each row was removed by someone who had seen it, and the history still has both.
