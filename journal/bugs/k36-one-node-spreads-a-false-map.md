# K36: a node that is taken over can spread a false map

Status: open. One fix was tried, and failed. The one that remains is a new protocol, and with three voters it is not complete either.

The project's own record had it, and the tester of open bugs wrote the script: one node is given a map that calls the other two lost, and they believe it and exit. It showed that again for me. It takes a node's secret key, and
stops the cluster; it reads and forges no data.

**Cause.** Only a map's nodes and keys carry the operator's signature. Placements and states are taken from whichever node has the highest version, so that a dead node can be replaced while that key is locked away, and so that a replica
can learn its epoch with the voters down.

**What I weighed.**

| Idea | Why I did not build it |
| --- | --- |
| The operator signs `lost` | It would make the script pass, and fix nothing: the same node can call the others retired, or send a map of the highest version, after which none can be decided. |
| Believe a map only from two nodes | After `cluster lost` of two voters, and when a late node joins a [restored cluster](operator-16-restored-cluster-splits-over-its-map.md), one node rightly has the only copy. Devices hear from one gateway. |
| A majority of the voters signs each version | This is the fix, but not a small one. Each voter must check a proposal before it signs, since the leader may be the liar. Nodes of 0.2.0 sign nothing, so it needs a point after which unsigned maps are refused, and `backup confirm` would always need the operator's key. |

Even then, one node could stop the partitions that it is in: by the code, a replica that hears of a higher incarnation for itself exits, on one peer's word. A cluster that outlasts a hostile node needs both.

## An attempt: two witnesses

A later fixer built the second idea, and threw it away. Nodes and the operator's commands took a charter from a call, or a map from a peer, only once two senders had shown the same one.

| Run | Result |
| --- | --- |
| The script | It still showed the bug. Node 0 learnt no false charter and did not exit, but no sync ended. By the code, the liar tells those that it calls lost by an introduction, which I had left alone: that is how a new node, which alone has the map, gets in. |
| `OrdersTest` | Two of five failed: the one with two voters of three declared lost, where one node decides alone, and one that adds a node. |
| depot-1's script | Its first, plain restore failed: a generation begins on one node. |

So the rule breaks recovery from real faults, and each exception that would mend that is a way in for the liar.

## Why no small fix exists

A node that says "the cluster was restored, and this is its new generation" sends the same bytes whether it is honest or not, unless the operator has signed them. `backup confirm` without the key, and a late node's joining, both rest on that. Any fix
must first give those up. And with three voters, a signed majority is the liar and one other: while the two honest ones cannot reach each other, it can have each sign a different map of one version. Agreement beside one liar takes four voters.
