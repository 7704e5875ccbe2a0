# files-8: a title was taken for the header

**Found** by the tester of files, who also gave the cause. Ships got the fields `Sorted by:` and `Printed:`.

**Cause.** The first line with the key's heading won.

**Fix.** The file is refused if a different line near the top has that heading too and may be the header: it has it in the same column, is the first as wide, is wider, or follows labels that end in colons. Refusing every such line would refuse a ship whose kind is "Vessel".

**Test.** `MisreadSheetsTest.aTitleIsNotTakenForTheHeader`.
