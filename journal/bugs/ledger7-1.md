# ledger7-1: a restore leaves out a sound node, and its saved report

Status: fixed.

**Found** by a tester, with `ledger7-1-a-restore-leaves-out-a-sound-node-and-its-saved-report.py`. Three nodes are added after the backups, and are off during a restore. `backup confirm` drops them, and warns only once the keys have changed.

**Cause.** `Restoration.missing` asked only about the nodes that a backup knew.

**Fix.** It also counts those that only the operator's folder knows. The command then refuses until they run, or are named with `--without`.

**Test.** `RestorationTest.theOperatorsFolderRemembersAGenerationThatTheseStoresNeverMet`, which had expected none to be missing.

**Cost.** Such a restore takes `--without`.
