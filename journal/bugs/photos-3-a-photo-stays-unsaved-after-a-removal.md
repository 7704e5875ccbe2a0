# photos-3: a photo stayed unsaved on a device that was removed just after it came

Status: fixed.

Seed 400,001,284 of the simulation found it: with an honest host, a device was up to date, yet did not count an acked attachment as saved. Nothing was lost, and the cold tier had no part in it.

## Cause

Small attachments come behind their text in a stream. Their rows stay `WANTED` until something notices that their parts are here. `AttachmentCache.wanted` does that only for a space with at most 4 MiB wanted,
and leaves the rest to the download, which looks only at what a replica has listed. The device wanted five photos of 1.5 MB, and was removed before its next read, so nothing was ever listed again.
A `WANTED` header counts as no copy, so it was never offered for receipts, which are the only way to "saved" in a space that a device has left.

## Fix

Before a round queues what is unconfirmed in such a space, it marks as held each unvouched attachment whose parts are all here. The round reads those headers anyway.
I did not drop the limit of 4 MiB, since every round would then look for the parts of a whole backlog.

Test: `PhotoStoriesTest.aPhotoThatCameWholeJustBeforeARemovalGetsItsReceipts`, which failed with the seed's message before the fix. The story needs two things to bring the photo ahead of the read.
Trailing parts come only if all the streamed attachments fit, so the large one must be known already. And the device must have something to upload.
