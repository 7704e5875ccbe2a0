# Freeing a space during an attach stopped every sync for good

Status: fixed.

Found by the tester of tablets. One thread attached a stream while another freed the space and followed it
again. The attach returned, its file was unreadable, and every later sync and `file write` failed with "an
item needs an item or a part that is not stored".

Freeing erased the chunks that were stored so far, and nothing looked at them again before the change named
them. Sealing then threw, and every sync begins by sealing every space.

- The change's transaction now checks that each chunk is still held, and refuses the attach. That one check
  covers freeing, erasing and importing, so freeing need not know of uploads.
- Sealing no longer fails for what is missing. It marks that as damaged, so a device that is already stuck
  goes on as [one with a rotten photo](tablets-2-a-damaged-unsent-bundle.md) does.
- The tester also named a lead, which proved real. A copy of a device made in mid-attach lists the chunks as
  abandoned, and would delete them after downloading the change that names them. They are now taken off
  that list when the bundle arrives.

The tester's script still failed after the fix. It looks for the word "attached" in its program's output, and
the refusal said "not attached". The refusal was reworded, and the script left as it is.

Cost: one lookup for each chunk of an attachment.

Tests: `AbandonedUploadTest.aSpaceThatWasFreedMeanwhile`, `aChangeWhoseChunksAreGoneIsStillSealed` and
`aCopyFromMidUploadKeepsTheChunksOnceItHasTheChange`.
