# taffrail-4: the history's marks took quadratic time

Status: fixed.

**Found** by the tester of the app's fixes. Two tables had one open conflict each, and 6,000 readings went into them in turn. Ten changes with their values took 64 s, and 0.7 s before the fix of [scuttle-4](scuttle-4-an-undisputed-text-was-marked.md).

**Cause.** The state recalls the history of only those places that it was last asked about. Each change asked about its own table, so each read the whole history again.

**Fix.** `conflictsUnder` asks about every place that it has doubted so far. The history is read again only for a new one. The script now takes 3.5 s, on a busy machine.

**Test.** `ConflictsUnderTest` counts readings of the past. My first form passed without the fix, since listing all conflicts had already recalled both places. It now starts from a fresh replay, and failed.

**Cost.** A change to a place with such a conflict examines all the open ones.
