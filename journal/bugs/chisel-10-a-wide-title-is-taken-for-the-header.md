# chisel-10: a wide title is taken for the header

**Found** by the tester of imports and the app, with the cause. It is what [files-8](files-8-a-title-as-header.md) left.

**Cause.** A second line with the key's heading passed for a row if it was narrower than the first.

**Fix.** It passes only under a whole row, which shows that the table has begun.

**Test.** `MisreadSheetsTest.aTitleThatIsWiderThanTheHeaderIsNotTakenForIt`.
