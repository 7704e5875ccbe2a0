# A refused *Export list* seemed to do nothing

**Found** by a tester, who used the app in a browser.

**How it showed.** The reason stood under the last row, and named the report by its internal id.

**Cause.** It was written into the list's footer as it came.

**Fix.** It opens a sheet, with the report's title.

**Test.** `NothingVanishesPageTest.aRefusedExportNamesItsReportByTitleOverTheList` failed without the fix.

**Cost.** None.
