# slipway-5: one stale voter of three vouches for the two others

Status: fixed. It was what the fix of [slipway-3](slipway-3-a-stale-survivor-vouches.md) left.

**Found by** me, from that rule.

**How it shows.** A cluster has three voters. One is down while the other two change the map, and those two then come from backups into empty folders. The third vouches, and the same version is decided again.
An operator's folder that has the lost version goes on showing it. Status notices this only while the two versions differ. `backup confirm --operator-key` cures it.

**Cause.** Nothing that is left in the three nodes tells this from a restore of two beside a voter that missed nothing, which 0.3.0 wanted to work with no operator.

**What was weighed.** Asking for two voters of three closes it (`Vouchers.MAY_BE_RESTORED`), but every restore of two would then stop the cluster until `backup confirm`. A generation with no operator is unsafe, as slipway-3 says.
A digest of the map in each note would let status notice equal versions too; that was not tried.

**Fix.** It takes two voters of three. Sparing the operator that command was the wrong choice, since [the same restore can lose acked data](../two-lost-replicas.md).

**Test.** `ProbationTest.oneOfThreeVotersIsNotEnoughAndNoOtherNodeCounts`. The bug's script passed once it ran `backup confirm` for nodes that wait.
