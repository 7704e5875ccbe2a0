# A newcomer's started report lost its photo's preview

**Found** by a tester, with the script `gangway-2`.

**How it showed.** On a metered link `doc start --fetch` said "with 1 photo", and the customer's copy had no picture.

**Cause.** As in [clerk-9](clerk-9.md): a file was taken to be its original alone.

**Fix.** `Attachment.withItsPreview` is what a fetch takes, and what a copy needs.

**Test.** `StorageControlTest.aPhotoIsCarriedOverOnlyWithItsPreview` failed without the fix.

**Cost.** One more download of up to 65 kB for each photo.
