# 12.500 was imported as twelve and a half beside 1.250.000

**Found** by a tester, with the script `ledger7-13`.

**How it showed.** A sheet had commas between its columns, and points between thousands.

**Cause.** Only a decimal comma in a column cast doubt on its points.

**Fix.** A number with two grouping points does too, so `12.500` there is refused with its cause. `12.5`, and `12.500` in a column with no such sign, still import.

**Test.** `MisreadSheetsTest.aPointIsNoSureDecimalMarkInAColumnThatGroupsByPoints` failed without the fix.

**Cost.** None. Of 67 other spellings of such a sheet, none gave a wrong quantity. With semicolons or tabs `11.375` is still refused beside `12.5`, since two people may have typed one column.
