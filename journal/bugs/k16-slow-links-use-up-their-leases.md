# K16: with a round trip of 4.4 s and faults, syncs timed out

Status: open. A script of nine such syncs passes since the fix below, but in an outside tester's long run with faults seven still timed out at 0.4.0.

The project's own check of its promises found it ([promises-check.md](../promises-check.md)); the figures are from there. With a fault about every 10 s, 16 syncs over such a link ran into their
limit of 150 s.

## The cause

No lease can stand over that link, yet each round took one of 4 s. Three of those use up a device's allowance, and it was then refused leases for most of a minute.

## The fix

If the handshake shows a round trip past the cap, a round asks for a lease of 1 ms. It is late, as it would have been, and the sync ends "current as of" that round. We kept a token
lease rather than none, so that the round makes every check that a last round makes. If the link proves faster than its handshake, the next round takes a real lease.

That was our first fix, and the script still failed. Its relay accepts TCP at once, as a proxy does, so the handshake showed half the round trip. Now a round that was
itself past the cap counts as well, also when it was refused its lease. The device then does not wait for its allowance, and a replica never refuses a lease of 1 ms.

Such a sync still needs four round trips or more on one link, about 19 s, so a link that breaks more often than that cannot finish.

## What it cost

One more round when a link that was past the cap has just become fast.

## Tests

`ThinLinkStoriesTest.pastTheLeaseCapSyncsHoldUpNoWriterAndUseUpNoAllowance` and `aLinkThatIsSlowerThanItsHandshakeDoesNotWaitForALeaseThatIsRefused`.

## What is left

`known-bugs/run K16` breaks such a link every 10 s. The edit was saved, but the sync ran into its limit of 150 s with no "current as of". Its message then suggests that the two sides
may run different protocols. With no breaks it ends by itself.
