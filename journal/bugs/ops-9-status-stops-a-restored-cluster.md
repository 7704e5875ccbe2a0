# ops-9: a plain `cluster status` stopped a restored cluster

Status: fixed.

**Found by** the second tester of the operator's tools; its script showed it again for me. The operator's folder had the lost cluster's newer map, each call hands over the
newer of two maps, and the restored nodes then waited for six nodes that no longer existed.

**Cause and fix** are in [operator-16](operator-16-restored-cluster-splits-over-its-map.md). The restored map now outranks the folder's, so the folder learns from the
nodes. Before `backup confirm` that is not yet so, and status is just what one runs then; so a node that waits to be vouched for learns nothing from the operator.
If the folder's map says that all the restored nodes have left, the command [looks for them](operator-11-status-from-a-second-folder.md).

**Test.** `RestoredClusterTest.noMapOfTheLostClusterDisturbsTheRestoredOneAndALaterNodeStillJoinsIt`, which runs status both before and after the confirmation. I saw it fail with the fix taken out.
