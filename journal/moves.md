# Moving a partition

## The problem

The map was fixed, and every epoch was 1. The design's rule for a move is short: two old replicas
adopt a joint epoch, the new ones copy from them, and it ends no sooner than the lease cap. It does not
say how that meets incarnations, whose rule was searched without moves, or how a map reaches a tablet
when the operator's key is offline. [docs/internals/moves.md](../docs/internals/moves.md) has the result. The choices
below were argued and then tested in the simulation. Only those with figures were built both ways.

## Choices

**One replica at a time, in the same slot.** If two change at once, the new quorum needs a node that
is still copying, so the partition stops for the length of the copy, or a newcomer must take writes
whose dependencies it lacks. With one, the two stayers are a quorum of both sets. The cost is three
moves, and three lease caps, to change a whole triple.

**The newcomer's vote is the whole proof.** The other way is three facts in the controller: adopted by two,
copied, and a timer. But each can be stale on its own, and from a replaced process. The
newcomer can check them together: it reads both stayers' feeds as a device would read answers, with
their incarnations, and then waits out the cap. The controller needs no clock for safety.

**The newcomer copies from the stayers, not from any two old replicas.** The design allows the leaver
as a source. On paper that loses data: the newcomer is rolled back after the move has ended, asks the
leaver and one stayer, neither of which has heard of the end, and votes without what it once acked
with the other stayer. So the restart rule applies to each of the two sets, and a stayer that restarts
in a joint epoch needs all three others. The price: a move cannot end while a stayer is dead.

**Incarnations stay by slot, with a floor from the epoch.** A node may leave a partition and come
back, when an old process of it still runs. Remembering every former member would grow without end,
and each header would carry them. With the floor, the stored row of an unmoved partition is unchanged,
and a number takes three or four bytes after a move. I did not see the simulation catch its removal:
the one seed that failed without it had found bug 8 below. A unit test covers it.

**A replica that does not vote yet starts afresh in each epoch.** Carrying half a start across a
change of peers has many cases. Starting again has one, and its cursors make it cheap.

**Nodes are endorsed; placements are not.** Signing each map needs the operator's key online for
automatic replacement. Signatures by the voters would need a device to follow their changes from
weeks back. Unsigned maps would let one lying gateway bring three keys of its own. With endorsed
nodes, a quorum still needs an honest signer, and since signatures now cover the placement, a false
one only stops the device. Old receipts have no placement, and verify as before.

**An epoch is the version that last changed the partition.** An update is then a filter over the
newest map, and nobody keeps history. With 1,200 nodes and 9,600 partitions, replacing one node of 24
partitions makes an update of 515 bytes, against 211,519 for the whole map. Making it takes 0.9 ms of
CPU, and is cached. Applying it takes 5.4 ms, and a device's rewrite of its `cluster.json` 7.2 ms more.
(A loop of 100 after 100, thread CPU time, AMD EPYC.) An unchanged map costs a sync 3 bytes in its hello.

**A device may go back to an older map.** That looks unsafe. But old maps must be safe
anyway, and refusing strands every device when a whole cluster is restored to before a move.

**The leaver keeps its copy until all three vote.** It could drop it when the move ends. Waiting costs
one question a second, and only then.

## Copying

A rebuild made two round trips for each space, eight at a time, and asked the second peer too. That
suits ships' spaces but not a server's 10,000 inboxes. With 600 inboxes, in simulated time:

| | Requests | From first to last |
| --- | --- | --- |
| Eight at a time; a listing and then the bodies | 1,813 | 1,004 ms |
| 256 at a time; bodies with the listing; the second peer only if needed (8e5f0fe) | 608 | 95 ms |

For large spaces that changes nothing, since a rebuild is bound by CPU. `bench rebuild` with 5 million
changes took 109 s of CPU before it and 131 s after, one run each on a machine with a load of about 30,
and with other changes between them. I kept the second check of every signature: an id does not cover
it, so a rotten one would otherwise be copied.

The slow lane came from arithmetic, not from a profile. Eight pulls could queue 8 MiB ahead of a
device's request, which is over a second of a shard's time. I could not show its effect: with 20 to 28
cores taken by other programs, the storm's p99 was 360 ms with a rebuild, and 528 and 7,753 ms without.
The share of a quarter is a guess.

## What the simulation found

| # | Seed | Bug | Fix |
| --- | --- | --- | --- |
| 1 | 100000257 | **Lost data.** An item was acked on the leaver and on a stayer that was then declared lost. The newcomer copied from the other stayer alone, and the leaver erased its copy. I had dropped lost nodes from a replica's peers without asking whether the rest were still an old quorum. | The newcomer then copies from the leaver too. |
| 2 | 100000048 | A node with a new key was the only one with the map that named it. With the authority down, nobody would talk to it. | It sends the map ahead of its hello. |
| 3 | 100000125 | In a joint epoch an upload gave up after two refusals, but a refusal was final only from a whole quorum. A removed device retried for ever. | It is final once the refusers block every quorum. |
| 4 | 100000294 | A gateway sent a map with a high version and shuffled replicas. The device could never sync again. | A signature that does not fit makes it compare maps. |
| 5 | 100000007, with a planted fault | That comparison was made once for each link, and its reply could be lost or forged. | It is repeated. |
| 6 | 100000126, 100000289 | A device's map went back in the middle of a round; a node dialled one that only its not yet fsynced map named. Both crashed. | Each uses one map throughout. |
| 7 | 100000468, with a planted fault | A wiped node had its first map, and all other certificates had been rotated since. It could dial nobody. | It looks for the cluster as a device does. |
| 8 | 100000154, with a planted fault | After its map went back, a device took one node for another, and stayed with a gateway that had left. | It chooses gateways afresh. |
| 9 | 100000125, with a planted fault | A node wrote its map while it was being made, where a failed write was not expected. | It writes once it has started. |

Seeds replay only on the commit that they were found at, and some of these were found before a commit.
Bugs 5 and 7 to 9 first looked like planted faults being caught. `simulation/plant` only checks that the
seed passes without the patch, and any patch changes the schedule. So read what the failure says.

Two failures were the checker's. In seed 100003596 it demanded progress with the authority down, because
the last map had replaced a dead node. But no node had that map, and a restarted replica rightly
waited. It now goes by the newest map that any node has. In seed 100006389 every server was restored,
and a notice that no device held was lost. That is a known limit, but the checker counted a copy on a
node that was no longer a replica. It now looks at the replicas only.

## Planted faults

At fd5cf9c, with `simulation/plant`. The 13 older faults were caught there too.

| Planted fault | First seed | Caught as |
| --- | --- | --- |
| Finishing without copying | 100000093 | P1: acked, and on no replica |
| Copying from a stayer that does not vote | 100000035 | P1: acked, and on no replica |
| Never copying from the leaver (bug 1) | 100000174 | P1: acked, and on no replica |
| Finishing before the lease cap | 100000023 | P4 |
| A quorum of the old replicas suffices | 100000005 | P1: acked, and on no replica |
| A quorum of the new replicas suffices | 100000090 | P1: acked after one fsync |
| An old epoch accepted | 100000140 | P1: acked after one fsync |

Three were not caught, or caught only by accident, until faults were aimed at them. A move under a
lease now springs on a leased read, and one fault wipes a stayer just before a move. The first patch
for an old epoch only skipped the check, and survived 1,000 seeds: the votes still failed to match,
because the leaver's slot had the newcomer's incarnation. It now answers with the old numbers too.

Believing unendorsed nodes survived 600 seeds, since the liar does not go on to sign with the key that
it brought in. `ClusterMapTest` covers that check, and the patch is not kept.
