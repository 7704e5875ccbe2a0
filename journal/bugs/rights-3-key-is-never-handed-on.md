# After two revocations, a key was never handed on

Status: fixed.

The tester of rights found this. Two administrators' revocations cross at sea. A tablet that is added later lacks a key for ever.

**Cause.** An epoch names its author's list by a hash that covers which entries are late. That changed in port, so no device ever had that list again, and each took the author to know more.

**Fix.** An epoch also names the list by its ids alone, and that decides whether its key may be handed on.

**Cost.** 32 bytes in each epoch.

**Test.** `RevokedKeysTest.aKeyIsStillHandedOnAfterAnEntryOfItsAuthorsListProvesNotToBeLate`. I saw it fail without the fix.
