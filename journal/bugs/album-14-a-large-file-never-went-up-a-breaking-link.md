# A large file never went up a breaking link

Status: fixed.

Found by an outside tester of attachments. On a link that broke every 100 kB, 180 connections stored no chunk of a 40 MB file, or of 500 small ones.

Each connection first offered every part, and the replies outlasted it. It also offered every acked attachment again, whose receipts alone can do that.

On such links a batch now has 32 attachments, and `PartPages` offers 32 parts at a time until it finds one missing. What was found stored, or was acked, is remembered for the rest of the sync.

Cost: a link that turns out to last may carry some parts twice. In a space that the device does not read, a loss between two such links of one sync shows only if the cluster's generation changes, as in any restore by the manual, or else at the next sync.

Test: `StuckPhotoStoriesTest.theyGoUpALinkThatBreaksEveryHundredKilobytes`.
