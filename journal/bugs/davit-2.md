# davit-2: `put` erased a shipmate's edit that its caller had never read

Status: fixed.

**Found** by a tester of the library. A program read a report, a shipmate's finding arrived, and the program commented on the report and put its old value back. The finding went, with no conflict.

**Cause.** `put` refuses to overwrite what its handle has not read. A comment, a sign-off, a carry-over and a CSV export each called `read()` for their own ends, which counted.

**Fix.** The library uses a read that does not count.

**Test.** `UnreadEditsTest.norDoesOneThatTheLibraryMakesForAnotherCall`, which failed before, and a rule that no class of the library calls the read that counts.

**Cost.** Four tests put a value after a sign-off, with no read. They now call `overwrite`, as such a program must.
