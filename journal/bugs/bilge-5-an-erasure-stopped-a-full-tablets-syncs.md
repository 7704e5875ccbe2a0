# bilge-5: an erasure stopped every sync of a nearly full tablet

**Found** by the tester of devices' storage. With indexes and 36 MB free, each sync ended in "the disk is full", and the erased report stayed readable.

**Cause.** The transaction that stored the erasure also deleted both catalogs, which needs as much room as they take.

**Fix.** That transaction only marks them. `Erasing` deletes them in steps, with the sections of the documents' snapshots, and a failure there only warns. A query that finds the mark deletes the catalog in steps too.

**Test.** `ErasedRemainsTest.anErasureIsStoredThoughNoCatalogCanBeDeleted`.
