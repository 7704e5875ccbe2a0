# depot-1: a second restore, confirmed without the key, locked the tablets out

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are. It was a regression: generations brought it.

**How it showed.** A cluster is restored and confirmed with the operator's key. Later it is restored again from the same backups, and confirmed
without the key. Every tablet then refused the map ("a node that the operator has not endorsed"), though no key was ever rotated. `cluster status` saw nothing wrong.

**Cause.** A signed `backup confirm` endorses every node anew, with the generation as its serial. The second restore goes back to the old serials,
and `ClusterMap.checkVouchesFor` refuses a lower serial even for the same address and keys.

**Not built.** Accepting the same host at a lower serial is one line, and unsafe: whoever passes maps on could first lower a serial, and then replay the endorsement
of a key that was rotated away.

**Fix.** A device puts its own, later endorsement into the map that it is sent, wherever both name the same address and keys, and then checks as before (`ClusterMap.follow`). Endorsements are public, so a liar could have
sent that very map. The same is done in a search, for a courier's map and for a file of receipts. I had expected to need a new row for the highest serials, since a map's checksum covers them. But a
device whose update does not fit already asks for the whole map.

An operator's folder had the same fault, and ignored the cluster's new maps in silence. Its charter must stay as the nodes have it, since it passes that on, so it keeps the later endorsements in `endorsed.json`.
Nodes are unchanged: one that knows a later serial begins a generation that has it.

**Cost.** Such a device takes one more round trip, and the whole map, for each change of the map, until the nodes are rotated or confirmed with the key. Tablets of 0.2.0 stay locked out until then, or until they are upgraded.

**Tests.** `MoveStoriesTest.aDeviceFollowsASecondRestoreThatHasEarlierSerialsAndStillRefusesRotatedKeys` and `RestoredClusterTest.aFolderThatKnowsASignedRestoreFollowsALaterUnsignedOne`. I saw both fail without the fix.
The courier's part got its tests later, `DeliveryTest` and `SyncFilesTest.receiptsCountThoughASecondRestoreTookTheirNodesBackToEarlierSerials`, each seen to fail without it. No test covers the search's part.
