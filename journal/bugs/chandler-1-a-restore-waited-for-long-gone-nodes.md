# chandler-1: a restore waited for nodes that had left before every backup

Status: fixed.

**Found** by the tester of the operator's tools. A node was replaced, and its folder deleted. Later the cluster was restored, and one node had no backup. No device was served until the long gone node was declared lost. 0.4.0 served at once.

**Cause.** The fix of [vault-4](vault-4-a-restore-leaves-out-removed-nodes.md) took a leaver back if any one store did not know that it had left, and an empty store knows nothing. I had recorded that as a cost, but the guide still promised otherwise.

**Fix.** Two replicas have each item of a node that retires. So it is taken back only if two nodes may have lost that data: their stores are empty, silent or older, or they were declared lost.

**Nearly wrong.** My first count left out the stores that an earlier confirmation had covered. Two confirmations, each with one empty store, would then have taken back nobody.

**Test.** `DepartedTest` tries every mix of silent, empty and later stores. Both of its tests failed without the fix.

**Cost.** None. A cluster that has ever declared a node lost still waits as before, since the map does not say whether that node held the leaver's data.
