# A freed photo was lost with no warning

Status: fixed.

Found by an outside tester of attachments. A restore kept a report's text and lost its photo. The tablet that had freed the space said nothing.

The cause is that of [album-2](album-2-a-removed-tablet-erased-a-lost-photo.md): freeing remembered only bundles. It now remembers the saved attachments too.

The list still has at most 1,024 ids. Bundles are kept first, and then the newest attachments.

Cost: each sync asks about up to 32 KiB of ids for a freed space.

Test: `LastCopyStoriesTest.theLossOfAFreedPhotoIsReportedThoughItsTextIsBack`.
