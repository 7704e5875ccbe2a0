# rows-4: two saves still double a row beside a like one

Status: open. No fix has been tried.

The tester of the newest merge fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

It is a gap in the fix of [pages-6](bug-pages-6-two-saves-doubled-a-row.md). Adding the third row afterwards also makes an open conflict vanish.

**Cause.** `Lookalikes` needs a value that only the copies have.

**To try.** Record which item a saved row replaced, and compare the rows that replaced the same one.

**Script.** `known-bugs/run rows-4`
