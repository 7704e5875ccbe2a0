# signal-10: a retry counted twice after a restore (partly fixed)

**Found** by the tester of the local API. An increment with an `id` was sent again to a restored device that had not yet synced. The count became 2, with no conflict.

**Cause.** Only the writer looked for an earlier try, among the changes that it held.

**Fix.** The merge knows *twins*: changes with an id that have one author, the same dependencies and the same operations. A counter counts them once, a write that saw
either cancels both, and only one can be undone. Undos with an id have twins too. The mark gained a space, so that what 0.4.0 stored or signed keeps its sum.

**What is left.** A row or a text that both tries insert shows twice, as a conflict. The script now shows that. Three ways to end it were worked through on paper, and none was built:

- One change for both tries, by a derived nonce. A change has its author's time, grant and epoch, which differ between the tries.
- Holding one twin. That hides a row which others have edited since.
- One node in the graph for both. References are ranks by hash in their author's past, so a change that saw one twin would point elsewhere.

**Tests.** `LateRetryTest`, and `TwinsTest`, whose random stories compare the sum with a model, and the state across orders, holds and snapshots.

**Cost.** Each write with an id that increments keeps a hash in the document's state for good: about 34 bytes in a snapshot, and 128 in memory.
