# The view of all spaces stopped every freeing on a full disk

Status: fixed.

Found by an outside tester of queries. After one `query '*'`, an office with 31 MB left could free none of its four spaces.

Freeing deleted the view in one transaction, and deleting overwrites. Freeing or erasing a space now first deletes the view, the space's catalog and its snapshots in steps, which commit while the disk is short of room. A mark makes the next query start a half-deleted catalog anew.

Erasing a document still deletes the catalogs in one transaction. Cost: more fsyncs, on a full disk only.

Test: `FullDiskFreeingTest`.
