# files-5: a rounded number overwrote the exact one

**Found** by the tester of files, who also gave the cause. After a spreadsheet saved an export, the serial 89470000123456789 became `8.947E+16`.

**Cause.** Any other spelling counted as an edit.

**Fix.** `Respellings` refuses a number of over 11 whole digits whose exponent stands for missing ones. It also refuses a cell that is the stored value without its zeros, cut to 15 digits, as `TRUE`, or as the same date in a local order.

**Cost.** A sheet cannot correct the text `007` to `7`, and 1.5E+12 must be written out. A number that a cell's format rounds to two places still looks like an edit.

**Test.** `MisreadSheetsTest.anExportThatASpreadsheetHasOnlySavedWritesNothing`. It respells seeded random tables.
