# signal-10: a retry counted twice after a restore

Status: fixed, by [one change for every try](../one-change-for-every-try.md), which overrules what follows.

**Found** by the tester of the local API. An increment with an `id` was sent again to a restored device that had not yet synced. The count became 2, with no conflict.

**Cause.** Only the writer looked for an earlier try, among the changes that it held.

**Fix.** The merge knows *twins*: changes with an id that have one author, the same dependencies and the same operations. A counter counts them once, a write that saw
either cancels both, and only one can be undone. Undos with an id have twins too. The mark gained a space, so that what 0.4.0 stored or signed keeps its sum.

**Rows and texts** that both tries inserted still showed twice, as a conflict. Three ways to end that in the merge were worked through on paper, and none was built:

- One change for both tries, by a derived nonce. A change has its author's time, grant and epoch, which differ between the tries.
- Holding one twin. That hides a row which others have edited since.
- One node in the graph for both. References are ranks by hash in their author's past, so a change that saw one twin would point elsewhere.

So a restored device now refuses. The store notes when its key file last changed, which no copy preserves (`FolderCopy`). Until a copy has read a space from the cluster, every version and conflict that it
names there has a mark of that folder. A write with an id that names none may have been sent before. It is refused unless its first try is here. Increments were let through until [leadline-2](leadline-2-a-replayed-queue-added-its-row-twice.md).
Refusing every write with an id was simpler, but the app gives each edit one, so a tablet that was restored at sea could not have worked.

**What is left** after [cleat-3](cleat-3-more-rollbacks-leave-no-trace.md). Nothing shows a rollback of the whole disk, a restore that leaves the key file in place, a return from a copy that had synced, or a backup by 0.4.0 that lost its times. A first try that only a shipmate has comes with no sync.
There twins are all the protection: increments count once, and a row shows twice as a conflict.

**Tests.** `LateRetryTest`, `DeviceFolderTest.aCopyKnowsThatItIsOne`, and `TwinsTest`, whose random stories compare the sum with a model, and the state across orders, holds and snapshots.

**Cost.** Each write with an id that increments keeps a hash in the document's state for good: about 34 bytes in a snapshot, and 128 in memory.
A folder that was moved to another disk, or got a new owner, passes for a copy until its next sync. Until then each edit writes one more row.
The refusal caused [cleat-1](cleat-1-no-new-report-after-a-restore.md) and [cleat-2](cleat-2-a-new-passphrase-passed-for-a-restore.md).
