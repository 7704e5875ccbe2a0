# An exported sheet of started reports was refused

**Found** by a tester, with the script `clerk-12-an-exported-sheet-of-started-reports-is-refused.py`.

**How it showed.** `query --csv` wrote a column `$source`, for which the import found no field.

**Cause.** The import knew only `$form` as a key of ours.

**Fix.** It passes an unchanged `$source`, and writes it into a new report.

**Test.** `CarryOverTest.aSheetOfStartedReportsIsImportedAgain` failed without the fix.

**Cost.** None.
