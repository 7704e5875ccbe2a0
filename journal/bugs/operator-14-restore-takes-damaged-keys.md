# operator-14: a restore checks nothing in the keys, map and settings

Status: fixed.

**Found by** the tester of the operator's tools. With one bit flipped in the backup's `identity.json`, the restore succeeded and the node could not start.

**Cause.** Those files were copied with no checksum.

**Fix.** `BackedUpFiles` keeps a list of them with checksums, and a restore reads them all before it changes anything. While files are being replaced the list has both
checksums, so an interrupted backup does not look like damage. Files that the node no longer has are dropped. The report proposed a copy for each backup, but a
restore of an older store needs the newest keys.

**Left.** A folder that an earlier release wrote has no list until its next backup.

**Test.** `BackupsTest.aRestoreChangesNothingIfAKeyOrAMapHasRotted`.
