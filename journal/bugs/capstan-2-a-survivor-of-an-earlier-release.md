# capstan-2: a survivor of 0.2.0 opened a restored cluster

Status: fixed.

The tester of the servers' newest fixes found it. It is a gap in the fix of [slipway-1](slipway-1-a-survivor-opens-a-restored-cluster.md).

**Cause.** I had a node say that it had *lapsed*. One of 0.2.0 says nothing, and so passed for one that had missed nothing.

**Fix.** A node must say that it is *fresh*, so silence is the safe answer.

**The second fix.** The survivor's own gateway still served its own copy. I had meant to have the restored replicas refuse its devices, but a trial showed that it needs none of their data, and that it serves nobody while it is alone: 0.2.0 opens at its first reply
from any peer, even a refusal. So a node that has lost its list now leaves the requests of such a release unanswered until it is sure again. It still asks that node for its list.

**Not covered.** A node of 0.2.0 that was only cut off, and never stopped, serves its own copy with no peer at all. That is [K7](k7-cut-off-node-serves-a-revoked-device.md), in a release that cannot be changed.

**Cost.** A node before 0.3.0 waits out a timeout or two when a peer starts from a backup or an empty folder.
while they wait for an administrator, but a gateway's request does not say that it is an administrator's, whose sync must get through. I did not build that.

**Test.** `RevocationLeaseTest.oneSurvivorIsEnoughOnlyIfItSaysThatItHasMissedNothing`. I saw it fail with the old rule put back. `RevocationStoriesTest.restoredNodesDoNotAnswerASurvivorThatKeepsNoLease` failed before the second fix.
