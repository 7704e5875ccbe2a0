# chisel-9: plain sheets that 0.4.0 imported are refused

**Found** by the tester of imports and the app, with the cause. There were three.

- The part number `6E12` was taken for a rounded number. Spreadsheets write `E+`, so only that is now refused.
- The quoted note "Cracked; frame; see photo" was taken for a second header, when cut at semicolons. A line that another separator leaves with quotation marks is none.
- `Vessel,Kind` over `Aurora,Vessel` **is still refused**, with the cause and the remedy. It has the same shape as the title `Sorted by,imo` over `imo,name`, so reading either would be a guess ([chisel-10](chisel-10-a-wide-title-is-taken-for-the-header.md)). Its script stays in `known-bugs/chisel`.

**Test.** `MisreadSheetsTest.textThatOnlyLooksLikeAMishapIsRead`.
