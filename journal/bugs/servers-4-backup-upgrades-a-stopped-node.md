# servers-4: backing up a stopped node of 0.2.0 upgraded it

Status: fixed.

**Found by** the tester of servers; the figures and the cause are from that report. "Back up first" with the new release shut the old one out of both the node and the backup.

**Cause.** To freeze a stopped node's store the command opens it, and every opening added the column family that keeps 0.2.0 out.

**Fix.** `RocksEngine.openToCopy` opens only the families that are there. A store of 0.1.0 cannot be opened without changing it, and is refused, with the two ways on.

**Test.** `RocksUpkeepTest.copyingAStoreOfTheLastReleaseShutsThatOutOfNeither`. I saw it fail with the fix taken out.
