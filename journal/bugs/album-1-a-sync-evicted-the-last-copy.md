# A sync evicted the last copy of a photo

Status: fixed.

Found by an outside tester of attachments. After a restore of the cluster, a tablet's first sync downloaded a new photo, and to make room evicted one that the cluster had lost.

A pass fetches attachments before it accounts for what the device holds, and the download trimmed by marks from before the restore. A failed sync trimmed too.

A download now takes a `Covered`. Each connection begins with none. A pass makes one from what its quorum has listed, without the spaces in which a replica reports damage. Only a complete sync trims at its end.

Eviction also spares a file that a second header still names, as after a salvage.

Cost: a device can exceed its budget until a sync completes. Setting a budget, fetching on demand and a shipmate's sync still go by the last sync.

Test: `LastCopyStoriesTest.aDownloadEvictsNothingThatTheClusterHasLost`. `LastCopyPropertyTest` mixes budgets, freeing, orders to erase and restores at random, and fails when a deletion takes a last copy.
