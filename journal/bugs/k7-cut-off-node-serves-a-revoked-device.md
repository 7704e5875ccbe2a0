# A node that was cut off at a revocation served the revoked device

Status: fixed.

The threat model had listed this, and the tester of access showed it: a node is frozen while a revocation is acked, the other two die, and the
thief reads a new report from it and leaves an edit.

**Cause.** The ack needed most nodes, and the rest went on serving by their old lists.

| Option | Verdict |
| --- | --- |
| Compare lists when a device connects | Argued only. It does nothing for a link that is already open. |
| A lease from a majority of all nodes | Argued only. Each of 1,200 nodes would ask 600 others, and nodes that were added but not started would count. |
| A lease from the replicas of one fixed partition | Argued only. Two particular nodes could then stop the whole cluster. |
| The ack needs a quorum of *every* partition, and a lease one of *any* | Built, as `RevocationLease`. One fellow replica is enough to serve. |

The lease lasts 8 s. If any node has not confirmed, the ack waits 9 s. A node that may have lost its disk gives no lease, even to itself, until it has heard a whole partition:
otherwise it and the node that missed the entry would be a quorum.

**What went wrong on the way.**

- The first version asked with frames of its own, and failed the test that counts an idle cluster's frames. The lease now rides on the replies to the replicas' news.
- It wrote a row while the node was being constructed, which crashed four simulated seeds with a failing disk.
- A node that had left the cluster could get no lease, and so no longer gave a tablet the map that said so. Two stories of moves caught that.

**Cost.** With a node out, a revocation's sync takes 9 s longer. While any partition has two replicas down a revocation is not acked, though every node within reach obeys it. A node
that reaches no quorum stops serving reads after 8 s at most; no sync could finish there before either. Two older tests relied on a lone node serving for longer, and their set-up had to change.
A gateway of 0.2.0 acks without waiting, so this holds once all nodes are upgraded.

**Tests.** In `RevocationStoriesTest`: `aNodeThatIsStillCutOff…`, `aNodeThatLostItsDisk…` and `itIsNotAckedWhileTwoReplicas…`. I saw each fail without the fix.
`RevocationPropertyTest` cuts off, restarts and rebuilds nodes at random around a revocation. It fails without this fix and that of access-7. With them it passed 150 seeds, of which CI runs 12.

I feared that a node on a slow link could get no lease, and so never rebuild, and let it copy from any peer with the same list. In the simulation that changed nothing: at 2 Mbit/s it rebuilt either way, and at 1 Mbit/s it had not within 400 s,
as before the lease. So I took that out again. Lease requests do queue behind uploads between nodes; nobody has yet shown that to cost a lease.
