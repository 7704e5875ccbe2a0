# A sync that reached no server erased the last copy

Status: fixed.

Found by an outside review of the design. A tablet that was removed with `--erase` synced while the nodes were down for a restore. The failed sync erased the space, with the last copy of a report.

Every sync obeyed removals at its end, by marks of any age. Now only a complete one does. A revoked device still obeys after a failed sync, since it can have no other.

`space erase`, which a person runs, goes by the last sync, and like freeing it no longer takes a courier's receipts (`LastCopyStoriesTest.aCouriersReceiptsEraseNoSpace`).

Cost: an order to erase waits while syncs fail, for whatever reason.

Test: `SyncRunTest.onlyACompleteSyncObeysARemovalsOrderToErase`.
