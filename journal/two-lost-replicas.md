# Two lost replicas wait for the operator

## The problem

0.3.0 asked only whether a restored node's *map* was current. Nobody asked whether its partition still had its *data*. Five bugs came from that, or from the exceptions that kept the operator out:
[hull-5 and hull-6](bugs/hull-5-two-restored-nodes-vote-unconfirmed.md), [slipway-5](bugs/slipway-5-one-stale-voter-of-three-vouches.md), [keel-1](bugs/keel-1-second-restore-trusts-one-stale-survivor.md) and the rest of [ops-13](bugs/ops-13-unstarted-folders-vouch-for-a-backup.md).

## Where the rule lives

Only the last of these was built. The others were argued.

| Option | Verdict |
| --- | --- |
| Ask for two voters of three | A study of 0.3.0 tried it, and it passes the scripts. With twelve nodes, healthy voters vouch for any number of restored replicas. It is kept for the map, where it removes an exception. |
| Have `Probation` ask the node's fellow replicas, as that study proposed | Probation ends in a second, and a rebuild can take hours. A node that has passed would go on to copy from a peer that was restored meanwhile, and vote. `oneThatIsStillCopyingWaitsIfItsSourceIsRestored` is that story. |
| Have each replica say in every frame what its store is, and judge by what a peer said when its feed had been read to the end | Taken, as `RestoreRule`. It is exact for each partition, and the simulation runs it unchanged. An intact store's value is zero, so it costs no byte. |

A new cluster has three empty replicas, and the first to vote would leave "two empty beside one intact". So an empty store is *new* until a peer shows it an incarnation in its slot that it did not claim.
That is kept on its disk, or a reboot would make it look intact. Two new stores may vote together, but not beside a restored one.

A restored store counts as intact if it resumes: its machine's memory then proves that nothing was fsynced since the backup, so it lacks no acked change. Its map must still be vouched for.
Two tests of idle clusters overlooked that, and failed when status gave only the map as the reason for the wait. They now restore as on a new machine.

## What a confirmation covers

0.3.0 took the first map of any later generation for a confirmation. That is keel-1.

| Option | Verdict |
| --- | --- |
| Compare the generation's number, which is read off the clock, with the time of the restore | The number runs up to a minute ahead of the clock. Nodes also begin generations by themselves, to unite two maps, and those confirm nothing. |
| Give each restore a random name, and have the confirmation list the names | It needs no clock. But it covers only nodes that run, and the manual allows confirming first. |
| Carry the time of the confirmation in the charter | Taken. It covers the stores that were restored or found missing before that time. |

The price is trust in the hosts' clocks, which generations already needed. If the confirming host's clock is behind, the nodes go on waiting. A confirmation from over five minutes in the future does not count yet.
The unsafe case is two restoring hosts whose clocks are set to before an earlier confirmation.

A design study proposed a restore record signed with the operator's key. That key may have burnt with the cluster, and a node's key is already enough to disturb the placement, so no signature was added.

## One restore during an upgrade from 0.1.0

That shut the whole cluster until an administrator synced. The two upgraded nodes had no file of revocations, which looked like having lost it. But a store of 0.1.0 never had a list, so `KnownRevocations` now counts it as having kept an empty one.
`DoubleLossStoriesTest` has the story.

## Cost

- One command after a double loss. Its generation pauses every partition, until all nodes run or are declared lost. Confirming without a generation would spare that, but the mending of held work and lost notices depends on one: that is hull-6.
- A restored voter of three needs both others. If one of them is dead, it takes `backup confirm` before `cluster lost`.

## Left

Three replicas that all start from never-used copies of their folders are a new partition, as far as they can tell. Disks that are rolled back by other means carry no mark; see [K4](bugs/k4-former-replicas-vouch.md).

## Tests

`DoubleLossStoriesTest` has 3, 5 and 12 nodes. The seeded runs wipe two replicas at once, and the planted fault `two-empty-replicas-vote` takes the rule out.
Seed 51 caught it. Without it, 3,000 seeds and 500 with moves passed.
