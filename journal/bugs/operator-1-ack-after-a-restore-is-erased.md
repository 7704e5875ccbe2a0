# operator-1: an edit that is acked after a restore is erased

Status: narrowed, by [founding each restore under new keys](../founders.md). What follows is from before that.

**Found by** the tester of the operator's tools; the steps and the cause are from that report.

**How it showed.** A cluster is restored from backups of two ages, with moves between them. The nodes with the old
map start first, and ack an edit. The others start, the first learn that they have left, and erase their copies. A reader is
then "up to date" without the edit.

**Cause.** A leaver erased its copy as soon as the three replicas said that they vote. That is sound after a move, since the move
itself carries everything over. After a restore it is not: "they vote" stood in for "they have my items".

**Fix.** Two rules, which also fix [operator-2](operator-2-restore-after-growth-comes-back-empty.md).

1. A copy that a node has left is a `Leftover`. It offers itself to the three replicas. Each reads it with the same `Follower` that reads a
   peer, and answers the offer only once it votes and has read to the end. Only then is the copy erased. `Departures`, and the question
   "where do you vote?", are gone.
2. The first rule alone would leave a window in which the replicas vote without those items. So a replica whose store began empty or came from a
   backup reads every other node's leftover *before* it votes (`Startup.mayLackLeftovers`), unless the partition never moved or both peers vote.

**Ways that were weighed and dropped.**

- Having `backup confirm` wait for all nodes. The old map does not name the newer nodes, so it cannot know whom to wait for.
- Making every replica ask all nodes whenever no peer votes. That needs no marks, but after a power cut one dead node would stop every partition, and
  not only its own.
- Going by the epoch in the disk's last vote. The newer backups are in the right epoch, and still lack the edit. Only the fact of the restore tells.
- Going by the `restored` file. `backup confirm` deletes it before the node starts, so there is now a second file, `unproven`, which stays until the node
  has voted everywhere. An empty store notes the same in a row, or a restart before its first vote would forget it.

A node answers "I have nothing" from its disk, not from its shards' lists: a frame can reach the first shard before the partition has been dealt to another.

**Cost.** After a whole-cluster restore, partitions that have ever moved wait until every node runs or is declared lost; `cluster status` names it. After a
move, the newcomer lists each larger space once more, from the leaver. A leaver keeps its copy while a replica still runs 0.2.0, and a node that was
declared lost keeps it for good.

**If the first nodes were removed in the newer map,** the others refuse them, and need a `backup confirm` of their own. That made two clusters, and on real nodes a reader of the second was
"up to date" without the edit. The command now also calls every retired node. A refusal brings that node's later generation, and the two are joined as for any node that starts late.
The test is `ConfirmationTest.removedNodesThatWereConfirmedFirstBecomeOneClusterWithTheirSuccessors`. It also showed that the command crashed if it came upon such a node while searching for the cluster.

**Left.** If all the first nodes are down or out of reach during the second confirmation, nothing tells of them. No fix is possible: each side then has the same files, and hears the same, as in a plain restore whose other nodes are gone for good.
The manual warns of that. The writer uploads again once it is given the successors' map.

Two more ways were weighed, by reading. A machine that remembers its node's leaving could refuse the first confirmation, but that is also how a cluster comes back whose only backups are that old.
The second confirmation could wait for every node that was ever removed. Each restore would then declare them all lost, which is the same word of the operator's in another form.

**When the first nodes come back** (restores-6). We ran the script on from there. Each learnt that it had left, and logged "its directory can be deleted", though they held the servers' only copies of the edit.
A node now notes it if the generation that has it as gone knows nothing of its confirmation. It exits with an error that says to keep the folder, and how to hand it over.
`ConfirmationTest.aRemovedNodeThatWasConfirmedApartIsNotCalledDeletable` failed without that. Letting such a node take itself back would let any discarded key stop the cluster.

**Tests.** `MoveStoriesTest.aLeaverKeepsItsCopyUntilTheReplicasHoldAllOfIt` and
`emptyReplicasVoteOnlyOnceTheyHaveTakenInWhatAFormerReplicaWasRestoredWith`. The second failed twice for faults of its own: the emptied nodes had
the map from before their move, and it counted the backup's bodies after that very disk had been erased.
