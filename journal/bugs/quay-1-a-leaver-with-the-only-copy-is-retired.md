# quay-1: a leaver with the only copy was retired if it started without its store

Status: fixed.

**Found by** the tester of the servers' newest fixes. The account and the two proposals are theirs.

**How it showed.** It is [depot-9](depot-9-leaver-with-the-only-copy-is-retired.md) by another way in. The node is stopped to mend its disk, and starts once with an empty `data/`. It was retired, though the replicas reported that they lacked objects, and was refused when it returned with the disk.

**Cause.** `Endangered.byRetiring` asked the replicas only about a leaver that was silent or stuck. One that answered and held nothing was taken to have handed everything over.

**Fix.** The replicas are asked about every leaver. `drain`, `remove`, the voters and `cluster status` share that rule.

**Not built.** The other proposal was a mark on a node that has lost its store. It would have to live outside the store, and outlast a restore from a backup. An older copy of the disk would carry no mark at all.

**Cost.** Availability of removals. While a partition that has ever moved has fewer than two voting replicas, or an object that nobody can mend, even a sound node waits to leave. Its partitions move as before.
If the object is gone for good, such as a photo that was given up, the operator stops the emptied node and runs `cluster lost --accept-data-loss`. `cluster status` says so.

**Tests.** `ControllerTest.aLeaverThatAnswersWithNoCopiesStaysTooSinceItMayHaveStartedWithoutItsDisk`, which I saw fail without the fix. The test before it had demanded the bug, in two lines that this one replaces.
The tester's script holds, also with `--index` and `--control`.
