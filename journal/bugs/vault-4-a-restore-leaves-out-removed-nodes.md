# vault-4: a whole restore left out the backups of nodes that were removed since

Status: fixed.

**Found by** the tester of the operator's tools, who also wrote the script.

**How it showed.** Six nodes were backed up, three were removed, and the other three lost their stores. After the restore a tablet was "up to date" without a report that lay in three sound backups.
The restored leavers said that their folders could be deleted.

**Cause.** "Retired" means that the replicas have all that the node had. The map outlived the stores of which that was true.

**Fix.** A restore notes which nodes its store knew to have left. It reads that from the store, since the saved map may be a later backup's. An empty or silent store knows of none.
If some partition has no replica that kept its store, the confirmation takes back every retired node that one of those stores does not know of (`Departed`). The generation then waits for it as for any
node, and it leaves again by the usual rule. A restored node that has left asks the cluster before it gives up, and says to keep its folder.

Nodes that were declared lost are only named. Their keys may be stolen, and the operator has given up on their data. Their backups can now go into a new node.

**Weighed.** The tester suggested only that last way, and a notice. The cluster would then say "up to date" until the operator had acted on it.

**Tests.** `ConfirmationTest.aNodeThatWasRemovedSinceTheBackupsIsReadBeforeAnyReplicaVotes`. It also has a node that left before the backups, for which nobody may wait.

**Cost.** If any node has no backup, all nodes that were ever removed are taken back, and take one `cluster lost`, which the status spells out.
