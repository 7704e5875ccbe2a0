# Copied photos lost their previews

**Found** by a tester, with the script `clerk-9-photos-lose-their-previews-and-the-copy-shows-none.py`.

**How it showed.** After `doc start --fetch` on a metered link, and after an export and import, the customer's copy listed a photo with no picture.

**Cause.** A fetch took only the original, a copy took the preview only if it happened to be there, and JSON Lines had no place for one.

**Fix.** A fetch takes both, and a copy is refused without either. An export has the preview on the attachment's first line, so a program that reads those lines by their keys goes on working.

**Test.** `StorageControlTest.aPhotoIsCarriedOverOnlyWithItsPreview` and `CarryOverTest.aPhotoKeepsItsPreviewThroughAnExport` failed without the fix.

**Cost.** Up to 65 kB more for each photo that is fetched or exported. 0.6.0 refuses such a line, so below level 0.7 an export leaves previews out, and says so.
