# servers-5: no metric showed that the backups' disk was gone

Status: fixed.

**Found by** the tester of servers; the figures and the cause are from that report.

**Cause.** Only the copying set `backup_failed`, and a missing disk fails before that.

**Fix.** Every failure of the command now sets it. One that is killed or never starts can set nothing, so the node also shows when a backup last succeeded, and an alert fires after two days. I did not write the mark first, as proposed: the alert would fire during each backup.

**Test.** `BackupsTest.aBackupThatFailsBeforeItCopiesShowsTooAndSoDoesTheLastSuccess`. I saw it fail with the fix taken out.
