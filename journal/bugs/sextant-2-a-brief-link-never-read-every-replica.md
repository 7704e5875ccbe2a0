# sextant-2: On a brief link a restored device refused a resent write for good

Status: fixed in part. `known-bugs/run sextant-2` shows what is left.

**Found** by the tester of the last fixes to devices. With a round trip of 1 s and connections that last 5 s, each sync of a restored tablet ended up to date, and the edit got 409 after each. It came with the fix of [leadline-1](leadline-1-a-first-try-that-one-replica-alone-had.md).

**Cause.** `EveryReplica` began only after a finished pass on the same link, and asked the replicas one after another. A drop ended it, no answer was kept, and a sync had one try.

**Fix.** A space's replicas are asked together, so the round takes one round trip and not three. The case above passes with the first sync.

**Test.** `ResentEditStoriesTest.soItDoesIfTheLinkHasOneRoundTripLeftForThat` failed without the fix.

**Left.** On a link that lasts for only one question, such as 10 s at a round trip of 4.4 s, the round still never ends. The write stays refused until a sync on a better link, and nothing is lost.
Beginning the next link with this round would cost each such sync one more link, so it was not tried.

**Cost.** An item that the device lacks and several replicas have may be fetched from each of them.
