# rows-3: different rows are offered for removal as copies

Status: open. No fix has been tried.

The tester of the newest merge fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

It came with the fix of [pages-6](bug-pages-6-two-saves-doubled-a-row.md), which stays, since a row that doubles in silence is worse. One restores a row while a shipmate edits another with the same `state`; or two rows that were once saved apart later get the same value.

**Cause.** `Lookalikes` compares present values, and one shared string is enough.

**To try.** Compare only what the inserting change wrote, and demand that both rows replaced the same item.

**Script.** `known-bugs/run rows-3`
