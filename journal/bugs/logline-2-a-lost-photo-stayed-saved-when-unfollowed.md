# logline-2: a lost photo stayed saved in an unfollowed space

**Found** by the tester of the core. A tablet evicted a saved photo and unfollowed the space. A restore lost the photo, and the tablet went on calling it saved.

**Cause.** Held attachments were offered, and freed ones asked about ([album-7](album-7-a-freed-photo-was-lost-in-silence.md)). Nothing checked the rest.

**Fix.** `FreedCheck` also asks about each saved attachment whose bytes are not here. A loss is warned of and ends its "saved", as in a followed space.

**Cost.** 32 bytes for each such attachment on every new connection. One that another device puts back shows as saved only once the space is followed again.

**Test.** `LastCopyStoriesTest.theLossOfAnEvictedPhotoIsReportedInASpaceThatIsNotFollowed`.

**The same on a removed device.** The check passed over spaces that the device had left. It now covers every space that no cursor does, at the same cost.
`LastCopyStoriesTest.theLossOfAnEvictedPhotoIsReportedToARemovedTablet` failed without that.
