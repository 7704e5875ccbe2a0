# operator-13: new backups reuse a damaged file

Status: fixed.

**Found by** the tester of the operator's tools. After a segment in the backup folder was cut short, every later backup was "made", and none could be restored.

**Cause.** A file was reused on the word of its name. RocksDB does the same with its tables, by name and size.

**Fix.** Each backup reads every file that it reuses, and copies again any that fails its checksum, which mends the older backups too. The report proposed
to check a share each time. That would still call a backup made that cannot be restored. RocksDB's Java binding cannot verify by checksum, so
`SharedTables` takes the checksums from the backup's metadata.

**Cost.** Each backup reads the whole of itself from the backup disk, at `--mib-per-second`: by arithmetic, 160 s for 10 GiB at the default.

**Test.** `BackupsTest.aNewBackupRestoresWhicheverFileOfAnEarlierOneHasRotted`.
