# keel-1: a second restore trusts one stale survivor

Status: fixed. It was a gap in the fix of [slipway-3](slipway-3-a-stale-survivor-vouches.md), before which any survivor vouched.

**Found by** the tester of that fix, twice in two runs.

**How it shows.** Five nodes are restored and confirmed. One stops before the map has changed again, and the others change it. Those four are lost, and come from the same backups as before.
The survivor alone vouches for them, and versions are decided twice. That breaks MOVE-2 and OPS-7. In the tester's runs `cluster wait` did not end, syncs went on, and status named the split and its cure, `backup confirm --operator-key`.
If the two versions are equal, an operator's folder shows the lost map without a word, as in [slipway-5](slipway-5-one-stale-voter-of-three-vouches.md).

**Cause.** `Vouchers.isNewlyConfirmed` took the first map of any generation that is later than the backup's for a fresh confirmation, however old it is.

**What was weighed.** 0.3.0 tried no fix, for lack of time. The tester proposed to accept that map only from a node that was confirmed or vouched for since its process started.
That needs a new field in the nodes' notes, and must not strand a cluster whose confirmed node restarts before the others have asked. It also leaves a survivor that was cut off, not stopped.

**Fix.** The charter carries the time of the confirmation, which [covers only earlier restores](../two-lost-replicas.md#what-a-confirmation-covers). `isNewlyConfirmed` is gone.

**Tests.** `ProbationTest.aNewGenerationEndsTheWaitOnlyIfItConfirmsThisRestore`, and the second round of `RestoredClusterTest.twoRestoredNodesOfThreeWaitForTheOperatorEachTime`.
