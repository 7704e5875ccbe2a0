# witness-1: the simulation reported a breach of P4 after a freeing

Status: fixed. The checker was wrong, and the product is unchanged.

**Found** while a story for [leadline-3](leadline-3-an-increment-after-an-undo-counted-twice.md) was written. With an honest host, the sync after a freeing was "up to date without" the space's founding record.
The story was moved to a forgetful host, where P4 is not checked.

**Cause.** A freeing writes the access records to new rows, and then sweeps the old ones. The simulated disk kept a set of bodies, and took a body out when any row that held it was deleted.

**Fix.** It counts the rows that hold each body. A body is gone exactly when its last durable row is.

**Tests.** `DiskTest` compares that account with the rows after random writes, power cuts and backups. The story is now in `ResentEditStoriesTest`, on the honest host. Both failed before.

**Cost.** None.
