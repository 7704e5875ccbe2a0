# ledger-21: an exported recovery key had no lock

**Found** by the tester of the known issues. The file of `recovery export` opened under any passphrase.

**Cause.** The command was older than the lock of `org create`, and wrote the plain key.

**Fix.** It locks the file with the device's passphrase. The library still gives the plain text to a program that stores it in its own way.

**Test.** `EnrolmentCommandsTest.aFounderThatHoldsTheRecoveryKeyExportsItLocked` replaces a test that demanded the opposite.

**Cost.** The passphrase must be kept too. Files that were exported before stay unlocked.
