# ops-5: a cluster that was restored around a rotation locked tablets out, or never served

Status: fixed.

**Found by** the second tester of the operator's tools. With backups from before `cluster rotate`, tablets that knew the new keys refused the old ones. With backups from both sides of it,
a node learnt of keys that it no longer had, and exited. I saw the first form again; the second is from the report.

**Cause.** A key is only replaced by one with a higher serial, which is right: nothing but the operator may bring a retired key back. There was no way for the operator to say so.

**Fix.** `backup confirm --operator-key` endorses every entry anew, with the [generation](operator-16-restored-cluster-splits-over-its-map.md) as its serial, and
puts in the keys that this node really has. It may be run again, on a cluster that serves, or on a node that has exited. In a cluster's own folder it finds the key, and
does the same for the restored nodes beside it. On separate hosts each node whose key the map has replaced needs the command itself, and its error says so. I saw no way round that: the old key is in no map any more,
and to endorse whatever answers at an address would hand the cluster to anyone on the path.

The key stays optional, since it may have burnt too. Without it, status shows such nodes as `other keys` and names the command. Nodes that are known to be lost are not endorsed again.

**Tests.** `RestoredClusterTest.anyFolderFindsTheNodesAfterARotationAndOnceTheirEarlierKeysAreEndorsed`, `GenerationTest.onlyTheOperatorBringsBackKeysThatWereRotated`. I saw the first fail with the confirmation and the search taken out.
