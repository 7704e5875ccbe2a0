# ledger-3: a restored cluster served an erased document

Status: fixed.

**Found by** the tester of the project's own record, who also wrote the script. The stores were restored from before an erasure, and a member that never had the document read it.

**Cause.** Erasures lay only in the store. Revocations once had the same fault.

**Fix.** A replica copies each erasure into its node's folder before it acks it (`KeptErasures`). It puts back those that its store lacks when it starts, and when a space's founding record arrives, which is all that an erasure needs.
They are checked like any item, and reach the other replicas like any item. So one folder of three is enough. If all are lost, nobody is served before the named administrator has synced.

**Test.** `ErasureStoriesTest.oneNodesFolderKeepsARestoreFromUndoingIt`, with a backup and with an empty store. Simulated restores now keep that folder.

**Cost.** A small file and up to three fsyncs for each erasure, on its shard's thread. Erasures from before the upgrade get a copy only when a node is rebuilt, so backups older than those should expire first.
