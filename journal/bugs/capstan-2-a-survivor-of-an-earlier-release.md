# capstan-2: a survivor of 0.2.0 opened a restored cluster

Status: partly fixed. The upgraded nodes wait, but the old one still serves the revoked tablet.

The tester of the servers' newest fixes found it. It is a gap in the fix of [slipway-1](slipway-1-a-survivor-opens-a-restored-cluster.md).

**Cause.** I had a node say that it had *lapsed*. One of 0.2.0 says nothing, and so passed for one that had missed nothing.

**Fix.** A node must say that it is *fresh*, so silence is the safe answer.

**What remains.** The tester's script still fails. The survivor's own gateway has no lease, as in [K7](k7-cut-off-node-serves-a-revoked-device.md), and that release cannot be changed. The restored replicas could refuse its requests
while they wait for an administrator, but a gateway's request does not say that it is an administrator's, whose sync must get through. I did not build that. `known-bugs/run capstan-2` shows it.

**Test.** `RevocationLeaseTest.oneSurvivorIsEnoughOnlyIfItSaysThatItHasMissedNothing`. I saw it fail with the old rule put back.
