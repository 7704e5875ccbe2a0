# fence-2: a fenced node kept starting its catch-up again

**Found** by the outside tester of the servers' core. Behind links of 10 Mbit/s, a node that came back was sent three times what it stored.

**Cause.** `AbsentPeer` called a peer silent after 3 s without a frame for one partition, which is usual while pulls wait for the link. The replica started again without that peer, and once more at its next frame.

**Fix.** A peer is silent if its whole node is for 3 s, or its replica for 30 s. `FenceStoriesTest.aFencedReplicaOnASlowLinkStartsOnlyOnce` counted seven starts before.

**Cost.** A start waits 30 s, not 3, for a peer whose node answers pings while its replica is stuck.
