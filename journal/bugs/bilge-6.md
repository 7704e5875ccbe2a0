# bilge-6: rotten keys displaced the only sound copy

**Found** by a tester of the operator's tools. A digit of the certificate in a running node's `identity.json` changed, a backup succeeded, and no backup could start the node any more.

**Cause.** All backups share one copy of the keys, and only the signing key was checked against the map before it was replaced.

**Fix.** A backup is refused unless the certificate is the map's and the TLS key is the certificate's. The message says where the sound copy is.

**Test.** `BackupRotTest.rottenKeysDoNotDisplaceThoseInTheBackups`, which failed before.
