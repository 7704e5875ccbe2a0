# tally8-1: a shipmate's old receipts made a lost photo "saved"

Status: fixed. The fix of [convoy-9](convoy-9-a-tablet-that-met-a-shipmate-ignored-erase.md) caused it, and no release has it.

**Found** by a tester, with `tally8-1-a-shipmates-old-receipts-make-a-lost-photo-saved.py`. A shipmate saved a photo, and the cluster was restored from before that. A tablet at sea met the shipmate, and heard of the restore from its courier, in either order. Its next file had the text and no photo, and it then called the report saved.

**Cause.** In a meeting the receipts come before the parts, so the header had no entry in the outbox. Its word went into the vouched positions, which know no generation, and `Outbox.carry` queues nothing that is there. Receipts were also compared only with the map, not with a generation heard of by courier.

**Fix.** A shipmate's receipts vouch for no position of an attachment that has yet to come. `Saved` keeps their generation in memory, and `carry` queues the attachment with it, like the text. So it goes into the next file, and a restore voids the word. Receipts save nothing while the device has heard of a later generation than its map's. A rider in port gets its word from a listing, not from these receipts, and queues nothing more.

| Option | Verdict |
| --- | --- |
| Only compare with the generation heard of | Leaves the tablet that meets first. |
| Queue every photo that comes from another device | Riders would upload saved photos. |
| Drop the word for photos | convoy-9 would be back for any space with a photo. |
| Store the word in a row | More stored state, to save a photo that is not here. |

**Test.** `SavedByAnyRoadTest.aRestoreHeardOfAtSeaTakesBackTheWordForAShipmatesPhoto`, which failed in both orders. `StorageControlTest.aShipmateTakesTheTextWithoutItsAttachment...` again demands what it did in 0.6.0.

**Cost.** A photo of which a shipmate brought only the header is not called saved before a sync, as in 0.6.0. Nor is one whose parts come after a restart, or behind 16,384 others; it then counts as unsent.
