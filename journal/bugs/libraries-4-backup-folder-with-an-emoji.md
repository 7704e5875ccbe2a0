# libraries-4: a backup to a folder with an emoji in its name is not in that folder

Status: fixed.

**Found by** the tester of our use of libraries. RocksDB's binding passes paths in JNI's modified UTF-8, so the index went to a second folder beside the first.

**Fix.** `backup create` refuses a folder, and `backup restore` a target, whose path has a character beyond U+FFFF. Reading such a folder is still allowed, so
backups that are already there can be restored where they lie.

**Test.** `BackupsTest.aFolderThatTheStoreWouldMisspellOrClearOutIsRefused`.
