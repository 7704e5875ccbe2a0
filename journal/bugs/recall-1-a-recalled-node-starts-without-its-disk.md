# recall-1: a node that was taken back leaves again without a handover

Status: open. `known-bugs/run recall-1` shows it. No fix was built.

**Found** from a lead. A confirmation takes back the three removed nodes whose backups hold a report. They start once with their disks unmounted, leave, and log that their folders can be deleted.
A tablet is "up to date" without the report, though the operator had restored it. The backups still have it, and a new node can hand one over.

**Cause.** A node that is in no partition tells the replicas that it has nothing, going by its store alone (`ReplicaManager.fromReplica`). They vote, so nothing is endangered, and it is retired.

| Option | Verdict, by reading |
| --- | --- |
| No empty node says that it has nothing until it is confirmed | A node with no backup that starts after the confirmation would stop every partition, and the status would not say why. |
| A recalled node exits if its store began empty | It is the likeliest fix, since the status already says what to do about a silent one. But `unexplained` belongs to the folder, and is copied into whichever store is opened next, so the right disk would be refused too. The node also drops that mark within seconds, having nothing to catch up on. |
| Refuse a first start without the restored store | It misses a node that had started once with its disk. |

The second needs a store that can be told from its stand-in, which is also the cause of [fathom-1](fathom-1.md).
