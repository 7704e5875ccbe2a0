# files-17: imported reports and rows had no defaults

**Found** by the tester of files, who also gave the cause. Imported defects lacked the state `open`.

**Cause and fix.** They started from an empty object, and now start from `RowForms.defaults`. A row with a `$form` is a copy, and gains nothing.

**Test.** `MisreadSheetsTest.newReportsAndRowsStartWithTheirDefaults`.
