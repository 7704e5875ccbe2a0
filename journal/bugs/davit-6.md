# davit-6: a row with a cell too many was shifted

**Found** by a tester of the clients. `Bow,12,5,` under three headings was read as 12 mm with the remark 5.

**Cause.** A cell past the header was refused only if it was filled in.

**Fix.** A row that is wider than the header is refused.

I weighed sparing files in which every row has the extra separator. But so has one whose every reading has an unquoted decimal comma.

**Test.** `MisreadSheetsTest.aRowWithACellTooManyIsRefusedThoughThatIsEmpty`, which failed before.

**Cost.** A file with a stray separator at the end of its rows, and not of its header, is refused, with the cause.
