# Using what is near

**Problem.** Devices chose gateways and replicas by their keys. With three sites, up to 84% of downloads came from afar, and 150 ms between sites halved the throughput, since gateways took the delay for a queue (from a study that the project was given, not our own).

## How a device learns what is near

| Option | Verdict |
| --- | --- |
| The operator writes distances in the map | On paper. It changes a signed format, goes stale, and still does not say where a ship is. |
| Every sync dials all three sites | On paper. Up to two handshakes more for each sync, also where three zones share a building. |
| Infer it from the device's round trip and the gateway's | On paper. The triangle inequality gives only bounds, and a satellite hop swamps them. |
| Remember the nearest site until its handshake gets slower | On paper. The sync that matters is the first in a new port, and an overload looks like a voyage. |
| **Gateways say whether there are several sites. If so, a device races its three replicas, at most every five minutes.** | Kept. A cluster at one site costs a device one race in its life, and no frame: the hello says what the device assumes, and the gateway speaks only to correct it. |

A race needs no clock and no trust, and a near node that is slow or dead loses it. Gateways give ranks and not milliseconds, so that jitter does not rewrite the device's row.
A lie can only reorder replicas, until the next honest gateway in that zone. Quorums, signatures, hedges and failover are as they were.

## How a gateway learns it

The study proposed each node's quickest reply. But that never rises when a route changes, and a node that has been slow since it started would pass for far. A minimum over a window would take a standing queue for distance, and then admit more.
So distance belongs to a **zone**, comes from pings, falls at once, and rises only after four pings in moments with no line and no backlog. Without zones nothing is timed, and nothing has changed.

## What I had missed

- Racers that start together must keep the time that hedges would have given the first. Otherwise a satellite link's fourth dial abandons the nearest before any can open.
- Going on round the gateways after each loss would have led every subscriber abroad in one rolling restart. After a link has lasted a minute, the round starts again at the nearest.
- A story found a sync of one edit waiting for the farthest site: shipmates reserve at the replica that the space picks. Under 16 KiB it now asks the nearest. A backlog still pays that one round trip, since all shipmates must agree.
- Three of 30 simulated runs with moves never ended. That was the simulated operator's fault, who had drained a zone's last node.

## Figures

Six nodes and 48 tablets that are 20 ms from the first site, through a relay that adds delay but no loss. One run each, on four cores of a busy machine. Each cell has before, and then after.

| Round trips to the other sites, ms | 30, 30 | 30, 150 | 80, 150 |
| --- | --- | --- | --- |
| Downloaded from afar | 63%; 0 | 38%; 0 | 47%; 0 |
| Live acks' p90, ms, where the nearest quorum takes 50, 50 and 100 | 103; 79 | 342; 96 | 343 (the study's); 138 |
| An idle sync's p90, ms | 212; 128 | 674; 134 | 673; 170 |
| A sync of 2,000 edits, p90, ms | 308; 188 | 1,019; 200 | 1,019; 282 |

With 400 tablets syncing without pause, sites 30 and 150 ms apart left 1.08 and 0.70 of the throughput before, and 0.98 and 1.13 after. The second run had only half of its cores (53 syncs a second, against 132), so **it shows little**.
When the near site went dark, live acks' p99 rose from 0.35 to 1.1 s (before: to 1.0 s). In that trial the tablets connected just as the distances appeared, and stayed where they were, so their healthy p90 was still 343 ms.

## What is left

A link that is open stays where it is, so subscribers that left a dark site return only with their next connection. Each uploaded byte still crosses to both other sites. A fleet that is all near one site loads that site's gateways, until their lines send devices on.
