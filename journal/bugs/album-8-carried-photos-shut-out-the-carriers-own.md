# Carried photos shut out the carrier's own

Status: fixed.

Found by an outside tester of attachments. A tablet carried the photos of a shipmate who was at her quota, and four syncs never sent its own. By courier, her photos used up its whole quota.

Photos went as they came, and one refusal dropped the space's backlog. Sync files did not say whose their parts were. And if the author's quota refused a file's index, its chunks could not be shown to be hers, so the carrier paid.

A batch now has one author, the device's own go first, and a refusal drops only that author's. `PutPlan` names the headers for syncs and files alike. The carrier pays for an index that its author has no room for, which is 32 bytes for each chunk.

Cost: ordering the upload reads each unsent header, and a file repeats a carried header in each frame.

Tests: `StuckPhotoStoriesTest.aShipmatesQuotaDoesNotHoldUpTheCarriersOwn` and `aFilesFramesHaveOneChunkEachAndSayWhoseItIs`.
