# purge-2: a list that was cut off erased another report

**Found** by the tester of erasure. A list ended inside `report-170`, and `report-17` was destroyed.

**Cause.** See [purge-3](purge-3-retention-erases-a-corrected-report.md). Half a line was a whole line of the short form.

**Fix.** Every line needs its line end, and a command's list ends with `end of list`. A count there would have kept people from striking lines out. The new reader also takes a list that a spreadsheet saved again (files-18).

**Test.** `ErasureListTest.aListThatIsCutOffAnywhereIsRefused` cuts at every byte.
