# cabin-2: with many freed spaces, a thin link was never up to date

Status: fixed. It came with the fix of [K51](k51-loss-of-a-freed-space.md).

Found by the tester of the newest device fixes. I had put three queries for each freed space ahead of the leased reads, in every round, to save a round trip. At 64 kbit/s, 60 spaces' worth used up the lease.

**Fix.** The check runs once, after the sync has completed, and asks one replica first. A space that is followed again is checked against what the full read brought.

Cost: one more round trip before such a sync returns. A sync that ends only "current as of" does not check.

Test: `BehindStoriesTest.manyFreedSpacesDoNotKeepAThinLinkFromBeingUpToDate`, which I saw fail first.
