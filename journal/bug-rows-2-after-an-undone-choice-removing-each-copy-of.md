# rows-2: after an undone choice, removing each copy of a row loses it

Status: open. No fix has been tried.

The tester of the newest merge fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

It is a gap in the fix of [pages-6](bug-pages-6-two-saves-doubled-a-row.md), and showed in 3 of 3 runs.

**Cause.** Removing one copy marks the others as chosen, but looks for them only among rows with an origin. The copy that the undo made has none.

**To try.** Take the other copies from the `removed` conflicts of like rows in that list.

**Script.** `known-bugs/run rows-2`
