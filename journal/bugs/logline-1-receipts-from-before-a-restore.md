# logline-1: Receipts from before a restore saved lost work

**Found by** the tester of the core's record, with the cause.

**How it showed.** A tablet synced after a restore, and then read a shipmate's lost report with its old receipts. It said *saved*, and left the photo out of its next file.

**Cause.** [album-5](album-5-old-receipts-saved-a-lost-photo.md) and its forerunner doubted items that the device had seen to be lost. This one had never held them.

**Fix.** A receipt signs its node's generation. One from before the device's own counts for nothing. And receipts of a later one put photos that a courier had delivered back into files.

**Wrong guess.** The courier's map looked like the place for this, but it is written without its generation, and nobody signs it.

**Test.** `LastCopyStoriesTest.oldReceiptsSaveNothingOnATabletThatKnowsOfTheRestore`, which failed without the fix. It failed with it too, until its restore began a generation.

**Cost.** After a restore, a file must be delivered again even if the backups had it, or if both its signers were unsure of the revocations, and so named no generation.
