# fathom-1

Status: open. `known-bugs/run fathom-1` shows it.

**Found** by the tester of the operator's tools. Restored and confirmed nodes that restart without their disks before their first vote say "up to date" from empty stores.

**Cause.** The confirmed name belongs to the folder (`RestoreMark.setIfDue`). Labelling the store passed the script, but broke `RestoredClusterTest.storesThatWereMissingAtOneStartServeAgainButOlderCopiesDoNot`.
