# weave-3: undoing a slip lost an increment that stayed

**Found** by the tester of texts; the find is not ours. A count is 5. Apart, two people each add 1 twice, and undo the second. The count was 6 and not 7, with no conflict.

[ledger-5](ledger-5-two-undone-increments-count-as-one.md) has the cause, the fix and its cost. `UndoneIncrementTest.undosApartEachTakeBackTheirOwn` shows it.
