# operator-16: a restored cluster split over its map

Status: fixed. [ops-9](ops-9-status-stops-a-restored-cluster.md), [ops-10](ops-10-reused-number-locks-tablets-out.md) and
[ops-5](ops-5-restore-around-a-rotation.md) have the same cause.

**Found by** the tester of the operator's tools; the steps are from that report. Its script showed it again for me.

**How it showed.** Three of four nodes are restored from older backups and confirmed, and decide a version or two of their own. The fourth starts later with
the lost cluster's newer map. Two histories then had the same version numbers, orders reported success with no effect, and status said that all was well.

**Cause.** Everything compares maps by version and keys by serial, and both rest on "they only rise". A restore takes them back, while the higher numbers live on in
tablets, operators' folders and newer backups.

**Fix.** `backup confirm` now begins a *generation* (`Generation`, `Confirmation`): the newest charter that any running node has, under a version read off the clock.

- A counter would not do. A second restore from the same backups, after a first that went wrong, would use the same generation again. Tenths of a second
  since 2025 fit the existing limit on versions for a century, and run faster than voters decide.
- No move leads to the new placement, so no replica may keep its vote or resume. Each starts afresh and reads every other node's copy first, by the rule that
  [operator-1](operator-1-ack-after-a-restore-is-erased.md) brought. That is what makes it safe for one node to begin a generation without the voters.
- "The confirmed map wins" alone would have undone operator-1's fix: a node that was added after the confirmed backup would be a stranger, and its data lost to the
  cluster. So a node that meets a generation which lacks nodes or later keys of its own map begins another with them (`Generation.meet`). Entries carry the operator's
  endorsement, so that needs no key. The set only grows, so it ends.
- A node that waits to be vouched for takes no map from the operator's folder.

**Weighed and dropped.** Only asking for the whole charter when an update does not fit, as the report proposed: the higher history would then win with a jump in
placement that no replica knows to be one. Telling a generation by the size of the jump, which needs no new field: a partition that rests for very many versions would be taken for
restored when it next moves, and would wait for the dead node that caused the move.

**Cost.** After a whole-cluster restore *every* partition waits until each node runs or is declared lost, not only those that have moved. A node that comes late with news makes all
replicas start afresh once more, for about 5 s. The map of a restored cluster has a new field, which nodes of 0.2.0 cannot read; devices of that age are sent the map without it.
A cluster that had already split under 0.2.0 does not mend by itself.

**Tests.** `RestoredClusterTest` (real nodes), `GenerationTest` (nodes with backups of random ages meet in random order),
`MoveStoriesTest.noReplicaCarriesItsVoteIntoANewGenerationOrResumesInOne`, `ClusterMapTest`. I saw each fail with its part of the fix taken out.

**The tester's script was replaced.** A cluster that has lost every folder now waits for an administrator ([K8](k8-restore-undoes-a-revocation.md)), so the script has one sync. Its verdict is unchanged, and it and its control hold.
