# files-6: a key that lost its zero doubled the row

**Found** by the tester of files, who also gave the cause. Frames 12.00 and 12.50 were added again as 12 and 12.5.

**Cause.** Keys were compared as they are printed.

**Fix.** `Keys` compares by value where the form has a number. Elsewhere 4.1 and 4.10 may be two items, so a key that may be a stored one with digits lost is refused, unless the file has that one too. The same holds for documents' names.

**Cost.** An import of documents with keys that look like numbers reads the space's names once.

**Test.** `MisreadSheetsTest.aKeyThatLostItsZerosMakesNoSecondRow`.
