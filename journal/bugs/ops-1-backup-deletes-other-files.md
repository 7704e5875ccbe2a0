# ops-1: a backup deletes other files in its folder

Status: fixed.

**Found by** the second tester of the operator's tools. `backup create --to` a disk's top folder deleted what was in its `private/`, `shared/` and `segments/`, and exited with 0.

**Cause.** RocksDB, and our own purge, clear those folders of all that no backup names.

**Fix.** A first backup refuses a folder in which any of those names holds something. Other files may stay.

**Test.** `BackupsTest.aFolderThatTheStoreWouldMisspellOrClearOutIsRefused`.
