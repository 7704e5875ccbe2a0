# A freed photo was lost with no warning

Status: fixed.

Found by an outside tester of attachments. A restore kept a report's text and lost its photo. The tablet that had freed the space said nothing.

The cause is that of [album-2](album-2-a-removed-tablet-erased-a-lost-photo.md): freeing remembered only bundles. It now remembers the saved attachments too.

It remembers every file that it deletes, and the latest 1,024 saved ones. A first version kept the old limit of 1,024 ids in all, and so missed the loss of an older file. The check now asks in pages.

Cost: each new connection sends 32 bytes for each of those files, until the space is followed again.

Test: `LastCopyStoriesTest.theLossOfAFreedPhotoIsReportedThoughItsTextIsBack` and `aLossIsReportedHoweverManyFilesWereFreedAfterIt`.
