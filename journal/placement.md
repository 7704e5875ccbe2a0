# Placement: shares laid end to end

## The problem

Each partition needs three replicas in three zones. Nodes should hold equal shares, and a large
cluster should use few distinct triples: data is lost, or a partition waits, only when nodes of one
triple fail together.

## Options

None of these was timed. The properties below follow from each rule, and `PlacementTest` checks
those of the last for 3 to 1,200 nodes and 200 random sets of zones.

| Rule | Even | Zones | Distinct triples |
| --- | --- | --- | --- |
| Three nodes drawn for each partition | Only on average | By redrawing | About one a partition: 9,600 on 1,200 nodes |
| Three neighbours on a ring | Exactly | Only if zones alternate evenly | One a node |
| Shares laid end to end, zone by zone, and cut into three rows | To within one replica | Any sizes | At most one a node |

The last is the wrap-around rule from machine scheduling. No zone's run is longer than a row, so no
column holds a zone twice.

## What it costs

When the number of nodes is a multiple of three and the shares are equal, the triples came out disjoint:
12 nodes were four groups of three. That is the fewest triples possible. But a dead node's load fell on
just two others, which [showed at full size](scale.md), and it rebuilt from just those two.

So in that case the rows are now shifted against each other, in three alignments. A node has six partners,
and each takes a sixth of its devices instead of half. There are three times the triples, so two failures
at once are three times as likely to stop some partition, and stop a third as many. A gateway still holds
its device's busiest space. Where zones straddle the rows, so that a shift would put two replicas in one,
the rows stay as they were. The table below was made with the unshifted rows.

The number of partitions is a multiple of the number of nodes, so that shares can be exactly equal.
Three nodes therefore have 66 and not 64.

## When nodes come and go

Laying the shares out afresh would shift nearly every boundary, so `Planner` starts from where the
replicas are. It gives each node a quota, rounding up for the fullest, and moves replicas straight from
nodes above their quota to nodes below. Partitions of one triple go in runs, and a run that makes no
new triple goes first.

These are the planner's results on `Placement`'s maps, with no zones unless named. The minimum is the
sum of what the nodes gain, which any way to the same shares must move.

| Change | Replicas moved | Minimum | Shares | Triples, before and after |
| --- | --: | --: | --- | --- |
| 6 nodes to 12 | 96 of 198 | 96 | 16 to 17 | 2, 4 |
| Then to 9 | 50 | 50 | 22 | 4, 9 |
| 12 in three zones, less one | 24 of 288 | 24 | 24, and 32 in its zone | 4, 6 |
| 1,200, less one | 24 of 28,800 | 24 | 24 to 25 | 400, 423 |
| Then plus one | 24 | 24 | 24 | 423, 400 |
| 1,200 plus 120 | 2,520 | 2,520 | 21 to 22 | 400, 704 |
| 1,200 plus 1,200 | 14,400 | 14,400 | 12 | 400, 800 |
| 1,200; 100 times a death and then a new node | 4,613 | 4,613 | 23 to 24 | 400, 561 |
| The same in 100 zones | 4,617 | 4,613 | 23 to 24 | 400, 626 |
| 1,200, less 100, one at a time | 2,513 | 2,513 | 26 to 27 | 400, 2,698 |

The last row is the weak one. Equal shares send each of a leaver's 24 replicas to a different node, and
each makes a triple. Moving whole partitions would keep the triples few at three times the copying, and
uneven shares would keep them fewer too. Neither was built, since a host mostly replaces what it loses.

Adding 120 nodes first gave 1,600 triples. The guess was that the nodes of a triple rounded differently,
so quotas were rounded a triple at a time. That gave 1,588, and made the 100 deaths worse, 1,810 against
551. The real cause was that one newcomer took from all three nodes of a triple, which left nothing for
the next two newcomers to complete its partitions with. Preferring triples in which every node still has
some to spare gave 704.

Planning took at most 1 s for these, on a busy 32-core AMD EPYC VM. Adding 192 nodes to 8,000 took 9 s
with the first version. A voter answers nothing meanwhile, so that size needs a faster search.

## Bytes and capacity

A study of 0.3.0, not my own, gave one of 48 ships 28% of the data. Twelve disks held 217 to 816 MB, and nothing moved. Only the last option here was built.

| Option | Verdict |
| --- | --- |
| Equal bytes, always | It copies data all day to even out disks that are nearly empty, and gives up the even counts that spread the devices. |
| Swap heavy partitions for light ones, so that counts stay equal | With a quarter of the data in one partition, its nodes would still hold 43% of their zone's, against 19%. |
| Let each voter plan from its latest survey | A new leader with no sizes yet would move everything back, and the status would disagree with both. |
| Keep the counts, let bytes overrule them above a limit, and have the voters decide the sizes | Taken. The limit closes in on the mean as the disks fill. New sizes are decided only if the plan gains a whole margin by them, so growth does not churn the map. |

A node adds up its partitions from the index's body addresses, 4,096 every half second. A counter would be exact, but would sit on the write path and need a migration. With 7.5 million bodies a pass takes a quarter of an hour, by arithmetic. Bodies that 0.1.0 wrote are not counted.

The study's trial, run once with `capacity_bytes` of 1 GB. The figures are the photos that the map puts on each node, in MB. With the machine's own 270 GB nothing moves, by design.

| Moment | Fullest | Emptiest | Partitions on the large ship's nodes |
| --- | --: | --: | --- |
| Just after the upload, with moves under way | 546 | 336 | 24 |
| A minute later | 450, which is that ship alone | 312 | 10 or 11 |
| 70 s after another node died | 546 | 312 | 10, 11 and 32 |
| It is back, and a 13th has joined | 450 | 264 | 10, 11 and 16 |

A node's files shrink only an hour after a partition has left. The plan bounds where the moves end, not their order, so a node may take before it gives.
