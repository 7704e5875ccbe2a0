# recall-1: a node that was taken back left again without a handover

**Found** from a lead, not by its fixer. A confirmation took back the three removed nodes whose backups held a report. They started once with their disks unmounted, left, and logged that their folders could be deleted.
A tablet was "up to date" without the report, though the operator had restored it.

**Cause.** A node that is in no partition told the replicas what it has, going by its store alone (`ReplicaManager.fromReplica`). They voted, so nothing was endangered, and it was retired.

**Fix.** A store that begins empty says so in its own `unexplained` file, until it has caught up. A node that a generation keeps only to be read (`ClusterConfig.recalls`) exits with an error if it has such a store, or none.
The replicas wait as for any silent node, until its disk is back or it is declared lost. The map can reach a node before the charter that names the leavers, so such a store answers no replica in between, and does not count as caught up.

| Wrong guess | Why |
| --- | --- |
| No empty node says that it has nothing until it is confirmed | A node with no backup that starts after the confirmation would stop every partition, and the status would not say why. |
| Go by the folder's `unexplained` | It is copied into whichever store is opened next, so the right disk would be refused too. That copy has no text, which now tells the two apart. |
| Refuse a first start without the restored store | It misses a node that had started once with its disk. |
| Go by the label of [fathom-1](fathom-1-empty-stores-inherit-a-confirmation.md) | It is deleted once the node has caught up, and a recalled node has nothing to catch up on. |
| Hold back only the answer "I have nothing" | With its backup's map the node starts empty replicas. They become leftovers, which answer for themselves. |

**Tests.** `ConfirmationTest.anEmptyStoreIsNotReadInItsPlace` failed before. `FsyncNoteTest.noTwoStoresShareANameHoweverTheyAreSwapped` now also checks which stores count as stand-ins.

**Cost.** A leaving node with no backup can no longer be started empty after a confirmation. It must be declared lost, as the manual already said.

**Not covered, by reading.** A node that is not leaving may lose its disk after a confirmation, and still says that it has nothing of other nodes' partitions. It stays in the cluster, and offers its copies once the disk is back.
A crash between the making of a store and its mark leaves a stand-in unmarked.

A tester later showed the crash on real nodes. [Giving each store an id](../store-identity.md) ended both cases, and replaced this fix.
