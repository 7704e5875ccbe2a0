# ops-2: backups on a read-only disk could be neither listed nor restored

Status: fixed.

**Found by** the second tester of the operator's tools; its script showed it again for me.

**Cause.** Every backup command took the folder's lock, by opening a file for writing.

**Fix.** `list` and `restore` take a shared lock on a descriptor that only reads, and none if there is no lock file. They still keep out, and are kept out by, a `backup create`.

I took that for the whole fix, and the script proved me wrong: RocksDB's Java binding refuses a folder that it may not write to, before the engine is even opened. Such a folder is now opened through a
temporary one, of links to its subfolders.

**Tests.** `BackupsTest.listingAndRestoringWriteNothingAmongTheBackups`, and `RocksUpkeepTest.backupsAreReadFromAFolderThatMayNotBeWrittenTo`. I saw the first fail with the shared lock taken out. The second only pretends that the folder is
read-only, since a real one takes a mount; the script has that.
