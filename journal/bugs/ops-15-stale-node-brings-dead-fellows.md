# ops-15: a forgotten node that starts late makes a restored cluster wait for its dead fellows

Status: fixed, by [founding each restore under new keys](../founders.md). What follows is from before that.

**Found by** the tester of the operator's tools, from the code. I showed it on real nodes. Nodes 3 and 4 were added after the backups, and the restored cluster serves without them. Node 3 starts, and brings both into the map.
All partitions then wait for node 4. The status named it and the command, and a tablet was up to date 3 s after `cluster lost --accept-data-loss`.

**Cause.** It is the rule of a generation: replicas first take in what every node of the map holds.

**Weighed.** Replicas that have already voted in the restored cluster could pass over a silent node that it never knew. But the cluster has just learnt of a node that may have the only copy of acked work. It cannot tell a host
that is gone from one that is being restored this minute, and to go on would be to say "up to date" on a guess. It would also skip the notices that a generation makes again from that node's grants. So the wait stays, and the manual names it.

**Tried.** A later fixer built that: such a replica passed over silent nodes after 15 s. A second script gave node 4 the only copy of a saved edit, and started it late.

| Build | The script | A reader, while node 4 is still down |
| --- | --- | --- |
| As it is | Waits | Waits, and then gets the edit |
| With the attempt | Passes | "Up to date" without the edit |

The running nodes see the same in both scripts, so no rule passes both. The reader could have been told the same before node 3 started, but the cluster then knew of no store that it had not read. The attempt was thrown away.

**Script.** It left `known-bugs/` with the fix.
