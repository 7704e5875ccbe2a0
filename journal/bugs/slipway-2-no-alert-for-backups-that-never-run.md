# slipway-2: backups that never ran raised no alert

Status: fixed.

The tester of the operator's tools found it, and the cause is theirs. It ran the rules in a real Prometheus.

**Cause.** `BackupOverdue` passed over a node with no record of a backup, to spare those who make none. Every upgraded, new or restored node starts so, and the new unit refuses a folder that is no mount.

**Fix.** `BackupNeverMade` fires after two such days. Those who make no backups delete it.

**Test.** `AlertsTest` demands a rule for a success time of 0; I saw it fail without the fix. It only reads the file, since CI has no Prometheus. The tester's script evaluates the rules, and passes.
