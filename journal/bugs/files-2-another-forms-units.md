# files-2: cells were read by another form than the report's

**Found** by the tester of files, who also gave the cause. An imported "4 mm, Fair" was issued as "4 cm, Poor".

**Cause.** One reading of the header, by `--form`, served every row.

**Fix.** `RowForms` reads each row by its document's own form. If `--form` names another, the row is refused, unless that is a version in which all of the file's columns are equal fields. Simply using the report's form then would be a guess, since a heading need not give its unit. No cell changes a stored `$form`.

**Cost.** `--form` no longer updates a document that has no form.

**Test.** `MisreadSheetsTest.aRowIsReadByItsReportsOwnFormOrRefused`.
