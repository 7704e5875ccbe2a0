# libraries-2: a restore silently takes an older backup, and the next backup destroys the newest

Status: fixed.

**Found by** the tester of our use of libraries. With one index file of the newest backup missing, the list left that backup out, `restore` took the one before, and the
next `create` deleted the rest of its files.

**Cause.** RocksDB lists damaged backups apart, and we never asked. Its purge also collects the files of every backup that it does not list.

**Fix.** `list` and `create` name them. `restore` refuses if the newest, or the one asked for, is among them. Nothing at all is purged while a damaged
backup is among the newest `--keep`, since deleting any backup starts that collection. After that it goes in its turn, so the folder cannot grow for ever.

**Cost.** Up to `--keep` more backups stay for a while.

**Later.** RocksDB cannot tell a backup whose `meta/N` is missing from one that was interrupted. So each finished backup now writes its id to the file `newest`, and one that is missing counts as damaged. A folder of 0.3.0 gets that file with its next backup.

**Test.** `BackupsTest.aBackupThatLacksAFileIsNamedAndKeptAndNoOlderOnePassesForIt`.
