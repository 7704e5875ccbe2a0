# ballast-2: backups of empty stores displaced the good ones

**Found** by the tester of the servers' fixes. All nodes lose their volumes, and start from their seeds. `backup create` took the empty stores, and seven such backups deleted the only good one.

**Cause.** The fix of vault-5 refuses a lost store, but did not know the state that the fix of ledger-12 added beside it.

**What failed.** Refusing every store whose emptiness nobody has explained made the script pass. But it also refused newly added nodes, as `ConfirmationTest` and `RestoredClusterTest` showed, so it was taken back.

**Fix.** Each store that begins empty gets a random name. Until it is explained, it is backed up only to a folder that has no backups, or only its own.

**Test.** `BackupsTest.aStoreThatBeganEmptyForNoKnownReasonDisplacesOnlyItsOwnBackups`.
