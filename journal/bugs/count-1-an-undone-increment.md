# count-1: an undone increment came off a shipmate's figure

**Found** by the undo's tester. A count of 5 gets 3 added. Then, apart, its author undoes that and a shipmate goes back to 5. Both saw 5, and the merge was 2, with no conflict.

**Cause.** The undo was an increment of -3, and an increment counts on top of a write that did not see it.

**Options.** Any write beside an increment could be a conflict. That would make every reset of a live counter one, and finding it needs the counter's section of a snapshot.
Or the undo can write the number that its user sees. A concurrent increment still counts on top of that, and a concurrent write is an ordinary conflict unless it is equal.

We took the second. It has two costs, and both are visible. Two people who undo their own increments while apart get a conflict between their two figures, and an increment that another's undo included can no longer be undone.
Two of the three cases in `UndoneIncrementTest` failed before.
