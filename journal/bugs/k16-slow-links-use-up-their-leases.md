# K16: with a round trip of 4.4 s and faults, syncs timed out

The project's own check of its promises found it ([promises-check.md](../promises-check.md)); the figures are from there. With a fault about every 10 s, 16 syncs over such a link ran into their
limit of 150 s.

## The cause

No lease can stand over that link, yet each round took one of 4 s. Three of those use up a device's allowance, and it was then refused leases for most of a minute.

## The fix

If the handshake shows a round trip past the cap, a round asks for a lease of 1 ms. It is late, as it would have been, and the sync ends "current as of" that round. We kept a token
lease rather than none, so that the round makes every check that a last round makes. If the link proves faster than its handshake, the next round takes a real lease.

That was our first fix, and the script still failed. Its relay accepts TCP at once, as a proxy does, so the handshake showed half the round trip. Now a round that was
itself past the cap counts as well, also when it was refused its lease. The device then does not wait for its allowance, and a replica never refuses a lease of 1 ms.

## What it cost

One more round when a link that was past the cap has just become fast.

## Tests

`ThinLinkStoriesTest.pastTheLeaseCapSyncsHoldUpNoWriterAndUseUpNoAllowance` and `aLinkThatIsSlowerThanItsHandshakeDoesNotWaitForALeaseThatIsRefused`.

## A link that breaks every 10 s

An outside tester's long run with faults still had seven timeouts at 0.4.0. The edit was saved, but no sync ended. Such a link has time for one question, and each new link
spent it on offering again what the last had acked.

After two answered links in a row that lasted under four round trips, the sync's acks now stand on the next link, in the spaces that it reads in full. The read must list them
anyway, so a restore in between still shows. Its warning may then speak of withholding.

`ThinLinkStoriesTest.aSlowLinkThatLastsForOneQuestionStillEndsCurrentAsOfARound` failed before. `LastCopyStoriesTest.aRestoreBetweenBriefLinksLosesNoEditThatTheSyncHadAcked` guards the restore.

## What is left

A link must outlast its handshake and one round trip. Notices, and work in spaces that the device does not read, are still offered on each link, since no read covers them. Such a device needs a longer link.
`known-bugs/run K16` shows that with a notice. Letting those acks stand too is one line, but no read would then notice a rollback between two links, and the sync would still say "saved". We left it.
A tablet with nothing to send had [a cause of its own](capstan-3-a-brief-link-never-brings-an-edit.md).
