# vault-5: a backup of a lost store displaced the good ones

**Found** by the outside tester of the operator's tools. The daily timer backed up three emptied stores, and a restore then took those.

**Cause.** `Backups.create` asked only whether a store exists.

**Fix.** It refuses a store that is marked as restored, unproven or short of rows. `BackupsTest.aLostStoreIsNotBackedUpUntilItHasCaughtUp` shows it.

**Cost.** A node has no new backup while it is rebuilt, and `backup_failed` is 1 meanwhile.

**Beside ledger-1.** That bug's script backed up restored nodes as soon as tablets could sync, and was refused. The refusal is right while a node has yet to catch up. But a node noted that only every 5 s,
so one that the status called serving could be refused too. It now notes it before each answer to a survey.
The script passes unchanged.
