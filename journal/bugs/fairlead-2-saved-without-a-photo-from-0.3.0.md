# fairlead-2: a report was `saved`, with no warning, though a salvage gave up its photo from 0.3.0

Status: fixed. Other devices got it right only with [one rule](status-from-what-the-document-shows.md).

**Found** by the tester of the latest fixes. It needs two rotten rows: a chunk of the photo, and an earlier bundle. Partly a regression of 078236ee.

**Cause.** `BacklogSalvage.keep` left a lost file out of its change's parts. A file from before 0.4.0 has no header, so only those parts show that it is missing.

**Fix, for the device that salvaged.** Such a file keeps its parts, also if none of them is left, and so gets a header with its edit's new bundle. The salvage gives that header up. A file from before 0.4.0 whose headers are all unsaved is not saved. So the report is `text_saved`, `status` names the photo, and syncs name "some attachments" as left out.

**Left open then, for other devices.** They still called the report `saved`, and the photo `unknown`, as in 0.4.0. A header never goes up without its chunks, and a bundle of today names no parts. The edit would have to be sealed as 0.3.0 did, which was not tried before 0.5.0. Nor was a photo from 0.3.0 looked at that follows a lost edit of its own document.

**Test.** `KeptFilesTest.aLostFileFromBeforeHeadersIsNotSavedWithItsEditsNewBundle` failed before.

**Cost.** A set of unsaved contents for each document's status. The salvage may name the photo twice.
