# chandler-1: a restore waits for nodes that had left before every backup

Status: fixed, by [founding each restore under new keys](../founders.md). What follows is from before that.

**Found** by the tester of the operator's tools. A node was replaced, and its folder deleted. Later the cluster was restored, and one node had no backup. No device is served until the long gone node is declared lost, as `cluster status` says. 0.4.0 served at once.

**Cause.** The fix of [vault-4](vault-4-a-restore-leaves-out-removed-nodes.md) takes a leaver back if any one store does not know that it left, and an empty store knows nothing. That fix stays, since a lost report is worse than a wait.

**What failed.** Two replicas have each item of a node that retires. So I took it back only if two nodes might have lost that data, counting empty, silent and older stores, and nodes that were declared lost.
My test tried all 54 mixes, but against my own rule.

**kedge-1.** The tester of the cluster's fixes then lost a report that lay in a sound backup. The leaver's heirs had retired too, with older backups, and I had not counted them.
Counting them would not have been enough, by reading: a partition that moves on between two nodes' backups can be in neither, though both know of the leaver.
The map does not say who held what when. `DepartedTest` now demands the plain rule, and fails with mine.
