# lanyard-1 and -2: a photo was evicted on a word from before a restore

**Status: fixed.** Both came with 0.6.0's features, and were never released.

A sync evicts only what a quorum has listed over the present connection, since the cluster may have been restored ([album-1](album-1-a-sync-evicted-the-last-copy.md)). Two places were excused from that, by a constant that covered everything. Each had a reason that a new feature made untrue:

- **A meeting with a shipmate** has no cluster to ask. But a carrier's ride reuses that code inside a sync with the cluster, so a rider made room for the carrier's photos before its own read.
- **A partial pass** follows a complete sync. But it now also follows one that set a stopped partition aside, whose spaces nobody had listed.

The constant is gone. A ride evicts what its sync has confirmed, and a partial pass leaves out the spaces that the last whole sync named.
What is left of "as last known" now asks whether the device has heard of a restore, as [freeing does](keelson-2-freed-after-a-restore.md). That also covers a new budget and a fetch.
We had fixed freeing alone, and did not then list the other deletions.

A rider can now be over its budget, by at most as much again, until its sync ends. Three stories, and 3 of 12 new seeds of `LastCopyPropertyTest`, failed before.

A tablet that meets a shipmate before it has heard of the restore still evicts. To refuse that would stop a full tablet from ever carrying a shipmate's photos at sea.
