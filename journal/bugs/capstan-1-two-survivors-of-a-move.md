# capstan-1: a move's leaver and newcomer opened a restored cluster

Status: fixed.

The tester of the servers' newest fixes found it. It is a gap in the fix of [slipway-1](slipway-1-a-survivor-opens-a-restored-cluster.md). Both were down during a revocation, and the two stayers were then restored. The revoked tablet was served.

**Cause.** The rule counted two kept lists as enough. A moving partition has four members, and the other two can ack alone.

**Fix.** The kept lists must be a quorum, by the same code that judges a lease.

**Test.** `RevocationLeaseTest.theLeaverAndTheNewcomerOfAMoveAreNotEnough`. I saw it fail with the old rule put back.
