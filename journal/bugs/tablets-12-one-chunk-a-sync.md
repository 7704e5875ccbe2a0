# A lost file of bodies was mended one chunk for each sync

Status: fixed.

Found by the tester of tablets. With `bodies.1` deleted, five rounds of looking and syncing mended five of a
photo's 47 chunks.

It looked like [TABLETS-1](tablets-1-a-failed-read-deleted-work.md), but has its own cause: a sync
fetches only what is marked, and a read stopped at the first bad chunk. `AttachmentStore` now reads all of
the attachment's chunks before it throws, 16 to a hold of the lock.

Checking at each opening that the files are all there was left out: opening must not take longer as the
store grows. So a lost body is still noticed only when it is read, as rot is.

Cost: a look that fails reads the whole attachment.

Test: `FailedReadTest.oneLookMarksEveryChunkForTheNextSync`.
