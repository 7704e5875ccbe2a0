# upgrade-1: folders from 0.4.0's `cluster init` could not begin

Status: fixed, with one more word from the operator.

**Found** by the tester of the operator's tools, as a lead. Nodes that were first started on 0.5.0 did not serve, and `cluster begin` said, falsely, that the cluster had begun before.

**Cause.** The fix of [ledger-12](ledger-12-seeds-make-a-new-cluster.md) took a missing permit for a used one, and 0.4.0 issued none.

**Fix.** `cluster begin` says that such a folder has no record, and `--never-served` issues the permits, once. It is refused while a node is silent, votes or has left, and after a restore. It does nothing in a folder whose permits are used up.

**Weighed.** Issuing them without the flag. But the folder of a cluster that has served under 0.4.0 looks the same, so an install script that ran again after the loss of all disks would bring ledger-12 back.

**Tests.** `EmptyStoresTest.aFolderFromBeforePermitsBeginsOnTheOperatorsWordUnlessANodeVotes`, and `nodesThatStartFromTheirFirstFoldersAgainAreNoNewCluster` for used permits.
