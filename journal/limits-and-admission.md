# Keeping one device, or too many, from hurting the rest

The options were weighed on paper.

## Overload

**Problem.** A sync's last round must finish within its lease. If queues grow, rounds come late and are
repeated, and the leases that they hold delay acks. More load would mean less work done.

| Option | Why not |
| --- | --- |
| A cap on open syncs | A tablet on a slow link would hold a place while the server idles. |
| Refuse when the shards' queues are long | The refused work is in the middle of syncs, and each return costs a TLS handshake. |
| **Count only syncs that are waiting for a replica; hold new ones in line** | Chosen. Queues stay short, and a sync that has begun is not made to wait again. |

The limit of 32 is about the syncs that one gateway starts, in a surge, in the 400 ms that it takes to
give up on a frozen replica, with some slack.

## Leases as a weapon

A member could ask for 4 s leases back to back, and delay every ack in its space by that much. Limiting
lease time itself would punish a tablet on a satellite link, whose long leases rarely block anyone. So
a device is charged only for the time in which a receipt was really waiting for it.

## Rate and storage

A device over its rate is slowed and not refused, since a refusal ends a round and repeats its work.
The quota is counted for each uploader at each replica, because parts have no author, and a count for
the whole cluster would need agreement on the data path. So a device in many partitions can store
many times the quota.

## Pushing to online devices

A push could be only a nudge to sync. But then each live edit would cost seven shipmates a signed read
of all their spaces. Small bundles are therefore pushed whole. All three replicas push, which triples
a few hundred bytes and needs no failover.
