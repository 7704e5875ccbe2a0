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

When the number of nodes is a multiple of three and the shares are equal, the triples are disjoint:
12 nodes are four groups of three. That is the fewest triples possible, and a gateway holds every
partition of its group. But a dead node's load falls on just two others, and it rebuilds from just
those two.

The number of partitions is a multiple of the number of nodes, so that shares can be exactly equal.
Three nodes therefore have 66 and not 64.
