# tiller-4: a lost photo of a space that 0.4.0 freed went unreported

**Found** by the tester of upgrades. After a restore had lost a saved photo, the sync said "up to date" with no warning.

**Cause.** 0.4.0 noted only bundles when it freed a space, and no bundle needs an attachment.

**Fix.** The row of freed heads now says whether it has the attachments. If not, `FreedAttachments` learns them after a complete sync: one replica lists the log, and another sends
the latest 2,048 items that have a header's size. A row that a salvage has blanked gets the same.

**Rejected.** Going by size alone: a snapshot could be taken for a photo.

**Cost.** Once for each such space, about 36 bytes for every item in its log, and those small items. A sync takes on 16 spaces, and none on a metered link. A photo that was lost before that sync leaves no trace to find.

**Test.** `LastCopyStoriesTest.soIsThatOfAPhotoWhichAnEarlierReleaseFreed` failed before.
