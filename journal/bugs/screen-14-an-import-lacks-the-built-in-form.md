# screen-14: An import does not offer the built-in form

**Found by** the tester of the app.

**How it showed.** A sheet headed `Title,Vessel,Port,Date` gave blank reports, with its values under *Other fields*.

**Cause.** Only published forms could be chosen.

**Fix.** The import offers the forms that *New report* does. The built-in one reads the cells, and writes no `$form`.

**Test.** `ManagePageTest.anImportFillsTheBuiltInFormAndLeavesOutWhatIsSigned`.
