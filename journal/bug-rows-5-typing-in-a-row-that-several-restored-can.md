# rows-5: typing in a row that several restored can double

Status: open. No fix has been tried.

The tester of the newest merge fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

After three tablets restored one row, an unrelated undo made its note `old crackcrack` in 3 of 40 reports. It is older than the fixes that were being tested.

**Cause.** The copies' equal strings stay rival writes of one member, and an equal loser is erased only while it is still a plain string.

**To try.** Treat the second string as a copy of the first, so that typing in either acts on one text.

**Script.** `known-bugs/run rows-5`
