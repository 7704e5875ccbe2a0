# K15: a rebooted node waits for a dead peer

Status: fixed by [notaries](../notaries.md) from five nodes, or three and a fourth without data. Others have only [fences](../fencing.md), for a reboot that comes 30 s or more after the death. The rest of this entry is from before those.

The project's own record had it; the script, by the tester of known bugs, showed it again for me.

Node 2 is dead, and node 1 reboots. Take a change that only nodes 1 and 2 acked. If node 1's disk is whole it has that change, and if the disk went back it has not. Node 0 never saw it, so all that the two can show each other is the same in both cases. To vote
is right in the first, and a false "up to date" in the second.

I looked for something that tells them apart.

| Idea | Why not |
| --- | --- |
| A note of a clean shutdown on the disk | A copy of that disk has the note too. |
| At a clean stop, leave the last fsync's name with node 0 | The node may run again while node 0 is away, ack with node 2, and then be rolled back to that stop. |
| Tell node 0 before each ack that goes without it | Then it is no ack without node 0. |
| Once node 2 is silent, node 1 pledges to node 0 that it signs nothing that node 0 lacks, until node 0 releases it | This would let it vote after a reboot that comes later than the pledge, so it narrows the wait. It cannot end it: the two faults may come together, as in a power cut. And it makes a new one: if node 0 then dies and node 2 comes back, two sound replicas cannot ack. It also puts a round trip between the two before every receipt and answer. It was not built. |
| A counter in hardware, or five replicas | Either would do, and neither is in the product. |

So only the operator can know. `cluster status` names the two nodes, and gives the command, `cluster lost --accept-data-loss`, which loses nothing if the disk is whole.

## An attempt at the first 30 s

A later fixer let a rebooted replica that knows nothing against its disk start from one peer, once the other had been silent for 3 s. The script passed.
But with node 0 rebooted on an older copy of its folder, and no operator's word, a reader was "up to date" without an acked edit. The unchanged build waited. So the attempt was thrown away.

Nor would it help to hold each ack until the third replica has heard of it or a lease has run out. The script kills two nodes at once. To the third that looks like being cut off while they go on acking.
