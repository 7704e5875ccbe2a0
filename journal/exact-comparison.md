# Knowing exactly what the cluster lacks

## The problem

A cursor tells a device what is new at a replica. It does not tell it what the replica has lost. In 96df573 a device
guessed that from lengths: if its log was longer than the quorum's, it compared trees. The fault report showed the guess
failing ten times in ten. The cluster was restored from a backup, the partition moved, and someone else wrote. The new
replicas had no cursor to break, a space of at most 64 items skipped the trees, and the other writer's bundles made up the
length. The tablet said "up to date" and "saved" about an edit that no server had.

Reading the code showed a sibling: a read of access records alone never noticed a loss at all, so an administrator's
access-only sync left a lost removal lost.

## Options

| Option | Cost in the usual sync | Verdict |
| --- | --- | --- |
| Drop the 64-item shortcut | None | Mends the example only. The lengths still decide in every other path. |
| Compare lengths after the pull, not before | None | Exact for one replica, since the device holds all that it listed. But an item in flight then looks like a loss, and costs a walk of 4 to 6 round trips. Two replicas' lengths say nothing of their union. |
| A signed tree root in every answer | Each replica folds its tree on the read path: 1.1 ms for 30 new items ([set-reconciliation.md](set-reconciliation.md)), for each space and replica | Too dear, and busy spaces differ from moment to moment. |
| **Keep with each cursor the set of items that its source has listed** | A few bytes in a row that is written anyway, and one lookup for each fetched item | Chosen |

Only the last was built. The set holds positions in the device's own log, as runs. It is nearly always one run: 5 bytes
for 30 million items. The running hash proves that the source's log still has all that it listed, so the items that neither
replica of the quorum has listed are known by name. They go back to the outbox, and only receipts take them out again.

That removed the class that remembered how many stray snapshots each space had, the rule that one look is enough, and the
special path by which a refused upload demanded a walk.

One count remains, and it can only ask for more work. A set must have one member for each entry that its cursor has passed.
If it has not, the cursor is dropped and trees are compared. That catches a gateway that hid an item during a walk, and it
is also the whole migration: a cursor of format 1 has an empty set. That costs one comparison, which is one round trip
when the roots agree.

## A wrong guess

The first version demanded that equality straight after a walk too. But both trees grow during a walk, and where they
agree, the walk cannot see that an item came after the place it was walking to. A device that uploads in the same round
would have walked again and again. A surplus is now allowed for the one round of the walk, which is never a sync's last.

## What the simulation had missed

It did roll every server back, but only demanded that devices converge in the calm afterwards, when nobody else writes and
lengths give the loss away. It now checks at each completion that some server has every acked item on the device's disk, and
follows a rollback with moves behind one tablet's back.

| Code | Seeds 100,000,000 to 100,001,499 | The two stories, and the test on real servers |
| --- | --- | --- |
| 96df573, with the new check and fault | 1 failed: 100000732, "up to date, but no server has" a bundle | All three fail |
| With the listed sets | 0 failed; nor did seeds 1 to 3,000 | Pass |
