# chisel-6: a sheet with dates such as 31.01.2027 imports only once

**Found** by the tester of imports and the app, with the cause. 0.4.0 updated the row; the fix of files-5 refused it.

**Cause.** The check for a spreadsheet's respellings also ran on a form's dates, which are read by value and so cannot be respelled.

**Fix.** It leaves those out.

**Test.** `MisreadSheetsTest.aDateWithOneMeaningIsReadButNoTimeIsDropped` imports each sheet twice.
