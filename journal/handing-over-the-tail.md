# Handing over what the former host saved last

## The problem

A cluster is founded from a stopped mirror, and its folders then travel for hours or days. The fleet goes on saving at the former host, and evicts what is saved. A tester lost a report and a photo that way, by the manual.

## Options

Only the last was built. The others fell to arguments.

| Option | Verdict |
| --- | --- |
| Close first, and found afterwards | Nobody can save while the folders travel. And a notice needs the new cluster's keys, which founding makes. |
| Fill a node from `cluster add` as a late backup, and let it hand over | It needs no protocol. But it is a second whole copy, which must travel too, for a tail of hours. Replicas would also take it on trust. |
| The mirror uploads, as a courier does | It must plan each space's Puts, with parts and needs in order, which is the largest part of a device's upload. Replicas take Puts only from members. |
| **The replica pulls over the mirror's link** | `Pull` and `Responder` already do that, and find the difference by trees. The replica uses the mirror's own intake, which checks each right and takes no source's word. |

## The rules

- **The notice names both clusters,** so a mirror does its part whichever one it is admitted to, and after any restart. Only "finished" is stored, with [the clusters that it covered](bugs/pilot-2.md).
- **An acked notice is no close,** since a node of 0.6.0 acks it and goes on. A replica says in its feed that it is closed, once the notice is on its disk. Any two such replicas have all that was or will be acked.
- **Every replica of the new cluster must take it,** and not just two. Two would need the count of incarnations that devices make. The work is served as soon as it arrives, so a node that is down delays only the word that the former host can go.
- **The revocation list goes first.** An item of a device that was revoked or demoted meanwhile is then late, and is held. A former host that was not closed yet may have taken it from a thief. [The dates of one that had the revocation](bugs/pilot-3.md) follow.
- Only the cluster that the latest notice leads to takes anything from a mirror.

## Measured

Once each, on loopback, with three nodes on each side and a busy machine.

| | |
| --- | --: |
| From the end of `org move` until `mirror moved` succeeded, with a tail of 200 MB | 9.5 s |
| With former nodes of 0.6.0, which it rightly waited for, from their upgrade | 3.5 s |

The mirror hears of a notice within 5 s, which is much of the first figure. 150 seeds of `MoveTailTest` passed. With the pull taken out, 13 of its 16 usual seeds failed.
In the storms, the new cluster must take all that the mirror has by the end. 120 seeds passed, with moves of partitions, erasures and buckets. A store with a fleet's 40,000 inboxes was not timed.

## What it costs

- A mirror can now write, though only what a member could relay. No quota applies to that.
- Each space is offered to each of its replicas once after a move, and again after each restart of the mirror until the move is finished.
- If the former host is gone, the move is never finished, and the mirror dials it once a minute. `mirror moved` says since when work may be missing.
- It also refills a new cluster that began empty.
