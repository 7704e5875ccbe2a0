# ops-2: backups on a read-only disk could be neither listed nor restored

Status: fixed.

**Found by** the second tester of the operator's tools; its script showed it again for me.

**Cause.** Every backup command took the folder's lock, by opening a file for writing.

**Fix.** `list` and `restore` take a shared lock on a descriptor that only reads, and none if there is no lock file. They still keep out, and are kept out by, a `backup create`.
The report suspected that RocksDB's backup engine, which Java can open only for writing, would fail next. On a read-only mount it does not.

**Test.** `BackupsTest.listingAndRestoringWriteNothingAmongTheBackups`. SEEN
