# screen-27: an import overwrote what its preview did not show

**Found** by the tester of the app, who also gave the cause. A shipmate's 6.5 arrived while a preview was open, and the import put 18 back.

**Cause.** Nothing tied the import to the preview.

**Fix.** A result has a digest of all its differences, with their old values. The page sends it back, as does `--confirm`, and an import that would differ writes nothing. Documents are written in batches, so each row is compared again as it is written. A digest of heads would have been simpler, but typing anywhere in the report would then stop the import.

**Cost.** A confirmed import of documents reads each twice, and keeps a hash for each that changes.

**Test.** `MisreadSheetsTest.anImportMakesTheChangesOfItsPreviewOrNone`. In a browser, `OwnFormsTest.anImportStopsIfItsPreviewIsOutOfDate`.
