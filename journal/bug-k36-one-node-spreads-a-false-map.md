# K36: a node that is taken over can spread a false map

Status: open. I found no fix that could be built and tested in the time, and tried none in code.

The project's own record had it, and the tester of open bugs wrote the script: one node is given a map that calls the other two lost, and they believe it and exit. It showed that again for me. It takes a node's secret key, and
stops the cluster; it reads and forges no data.

**Cause.** Only a map's nodes and keys carry the operator's signature. Placements and states are taken from whichever node has the highest version, so that a dead node can be replaced while that key is locked away, and so that a replica
can learn its epoch with the voters down.

**What I weighed.**

| Idea | Why I did not build it |
| --- | --- |
| The operator signs `lost` | It would make the script pass, and fix nothing: the same node can call the others retired, or send a map of the highest version, after which none can be decided. |
| Believe a map only from two nodes | After `cluster lost` of two voters, and when a late node joins a [restored cluster](bug-operator-16-restored-cluster-splits-over-its-map.md), one node rightly has the only copy. Devices hear from one gateway. |
| A majority of the voters signs each version | This is the fix, but not a small one. Each voter must check a proposal before it signs, since the leader may be the liar. Nodes of 0.2.0 sign nothing, so it needs a point after which unsigned maps are refused, and `backup confirm` would always need the operator's key. |

Even then, one node could stop the partitions that it is in: by the code, a replica that hears of a higher incarnation for itself exits, on one peer's word. A cluster that outlasts a hostile node needs both.
