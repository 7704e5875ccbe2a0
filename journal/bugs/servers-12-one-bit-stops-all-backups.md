# servers-12: one flipped bit in the list of checksums stopped all backups

Status: fixed.

**Found by** the tester of servers; the cause is from that report. With the top bit of one byte flipped in the backup folder's `node/checksums`, every later backup and every restore failed, with advice about permissions.

**Cause.** The file was no longer UTF-8, and a backup read the old list before it wrote the new one.

**Fix.** A list that cannot be read counts as empty, so the next backup replaces it. A restore from it still refuses, since it promises to check every file, and now names both ways out.

**Test.** `BackupsTest.aListOfChecksumsThatIsNoTextAnyMoreNamesTheWayOutAndTheNextBackupMendsIt`. I saw it fail without the fix.
