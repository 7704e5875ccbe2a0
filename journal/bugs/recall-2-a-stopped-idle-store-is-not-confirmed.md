# recall-2: a confirmation does not cover a stopped store that has no mark

Status: fixed, by [giving each store an id](../store-identity.md).

**Found** as a lead by a reader of `FsyncNote`. Three nodes were off for two days, and `backup confirm` was run in their folder before they started. It said that the stores in reach may vote, but every partition waited.
Nothing is lost. The status names the remedy, which is to run the command while they run.

**Cause.** A confirmation lists stores by name. Only a restored or lost store keeps its name on disk. Any other gets a new one in each process (`RestoreMark.origin`).

| Option | Verdict, by reading |
| --- | --- |
| Leave the name on disk for the next start | Snapshots taken before that start would stay confirmed for the whole generation, however old they grew. That is what the idle rule guards against, so it swaps a wait for a possible wrong answer. |
| Mark the store as restored | It knows of no node that has left, so the command would take back every retired node, and wait for them all. Telling an old store also means opening it while its node may start. |
