# TABLETS-11: a courier never delivered a photo over a thin link

Status: fixed.

The tester of tablets found it; the steps are theirs. `file deliver` of a photo of 600 KB at 64 kbit/s sent it about twice, and ended with no receipts.

## The cause

A trip gave a whole wait from 6 to 48 s, however many bytes moved, and the last wait is for ten `Put`s. Each new trip began the attachment again, and parts
that were sent again did not count as progress.

## The fix

- A trip's patience starts again with each reply, each pulse that shows more bytes arriving, and each that says that its requests are in line.
- A new trip leaves out the parts that a quorum has stored. If a replica then says that it lacks some, the trip after that sends them again.
- Bytes also count towards the delivery's minute, but only past the furthest that a trip has got since anything was stored. Otherwise a cluster with no quorum
  would keep a courier sending the same window for ever.

## What it cost

If the replica that held some parts dies, one trip is spent on finding that out. A new run of the command still starts an attachment again.

## Tests

`SyncFilesTest.aCourierKeepsALinkOnWhichItsWindowTakesLongerThanItsPatience` and `aCourierWhoseLinkKeepsDroppingGoesOnAfterThePartsThatAreStored`.
