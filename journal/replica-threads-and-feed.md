# How a replica commits, and how it catches up

The options were weighed on paper. The fsync times (0.3 ms on the development machine, 0.8 to 1.6 ms
on small VMs) and the 91 µs for a signature check are from the starting measurements,
`MEASUREMENTS.md`.

## Showing only what is fsynced

**Problem.** A replica must not show an item before its fsync, yet the next item in the same upload
needs to see it.

| Option | Cost |
| --- | --- |
| A commit thread, and a "durable up to" mark for each space | Every read path must respect the mark, and one that forgets breaks P4. |
| Stage writes in an overlay until the commit | Range scans must merge two sources. |
| **Write through unsynced; hold every reply until the fsync** | A read waits for at most one fsync. |

The last puts the rule in one class, `GroupCommit`, which no handler can get around. At about a
millisecond an fsync the wait is small. The shard at first made the fsync itself, which
[limited it in a storm](surge.md#shards-that-waited-for-the-disk).

One loop for the whole node would cap it at about 11,000 signature checks a second, and one cold read
would stall everyone. So partitions are dealt to one loop for each core. Each shard signs its own
share of an answer, which costs a few more signatures than one answer for the node.

## Finding what was missed

**Problem.** Catch-up must cost what was missed. Cursors are kept by space, and one of twelve nodes
holds about 12,000 spaces and inboxes.

| Option | Cost |
| --- | --- |
| List every space's end at each start | Grows with what is stored. |
| A second arrival log for the partition | About 60 bytes a bundle, or 5.6 a change, of a budget of 130. |
| A feed in memory | Both peers of a restarted node list all its spaces. |
| **A feed on disk that names each space once, where it last grew** | One row a space. |

Such a feed drops old entries, so a running hash cannot vouch for it. Instead a position belongs to
the process that numbered it, and each process records where its predecessor's numbers ended on this
disk. A position past that point shows a rollback.

## Incarnations without their own messages

The design has ask, claim and grant as steps. Here every frame between replicas carries the three
incarnations, and is merged before it is handled. A grant is just a reply that echoes the claim. An
old process is stopped by the first frame from any peer that knows better, so it cannot serve a
catch-up with stale data.

One thing differs from the design's wording. The lease cap is counted from when both peers answer a
request made *after* the incarnation was established, not from their grants. A peer can grant a
number, lose its disk, and relearn the older number from a process that has not stopped yet. The
later starting point covers that.
