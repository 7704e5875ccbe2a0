# keel-2: `cluster up` waited three silent minutes when most voters were restored

Status: fixed. It was a regression of e1388996, the fix of [slipway-3](slipway-3-a-stale-survivor-vouches.md).

**Found by** the tester of that fix.

**How it showed.** Three of five nodes, or the three voters of six, came from backups. `cluster up` failed after three minutes, and only a quoted line of a log named `backup confirm`. That broke OPS-7.

**Cause.** `LocalCluster.up` refused at once only if every node was restored. That had been the nodes' rule too, until they began to ask for a majority of the voters.

**Fix.** It puts the nodes' own two questions (`Vouchers`) to the newest charter in their folders. If nobody can vouch, it names the command as soon as the nodes listen.
The tester proposed to refuse before starting them, on `Vouchers.suffice` alone. That would refuse a cluster that was just confirmed, and a confirmation should hear the survivors' map.

**Left.** A folder with bare keys counts as a survivor here, so `up` can still wait for its limit beside such nodes.

**Test.** `RestoredClusterTest.aSurvivorThatIsNoVoterLeavesTheRestoredVotersToTheOperator`. `upNeedsNoOperatorBesideOneVoterOfThree` guards against a needless refusal.
