# Finding out a fork

## The problem

A host can run two copies of the cluster, and show each to some devices. Two such devices missed each other's acked work, met, and synced again with no warning: each uploaded the other's work as if it were new.
That is from a study that the project was given, not our own. Each had the other's receipts all along, and never compared them with what its own cluster lacked.

## Options

Only the last was built. The others were argued.

| Option | Verdict |
| --- | --- |
| Treat a shipmate's receipted item as one's own acked item, and offer it to all three replicas | Most crews hold such items, so most first syncs in port would lose the single query and its reservations. And receipts that arrive while the offer is on its way would accuse an honest cluster. |
| Keep the signed answer that does not list the item | An answer lists only what follows a cursor, so a third party would need the whole log. Nothing in it shows that it is later than the receipts. |
| Devices compare the replicas' cursors | Logs differ by replica, and change at every rebuild. |
| **Challenge the replicas with the receipts** | It costs nothing until a replica lacks an item for which the device has receipts. Then it costs one round trip, once for a space, before the upload wipes out the traces. |

The challenge is a hash of the receipts' signatures, and a replica that has never heard of the item signs a denial over it. So the denial is later than the receipts, by no clock.
Any two quorums share a replica, so a cluster that keeps its acks cannot sign both, whoever asks or relays. A replica does not deny what it has but cannot read.
Denials carry the map's generation, and receipts already did, so the proof itself shows whether a confirmed restore lies between.

A host that will not sign, like a node of 0.5.0, is reported all the same, with the receipts and the device's word. A restore is only the host's own word, so its proof is kept too, with no standing notice.

## A wrong guess

I took it that shipmates always swap receipts. They asked only if they could prove different numbers of items. My stories passed, since there one side had written more. On real processes each side made one edit, the numbers were equal, and nothing was found.
A listing now also names the newest item that its sender can prove, and the stories are symmetric.

## The simulation

Seeds from 32,000,000,001 copy every disk in mid-storm, route some tablets to the copy, and drop it at the end. In the first 100, tablets ended with 62 signed proofs. Those seeds do not demand that a given fork be found; `ForkStoriesTest` does.
Every seed of every kind now ends by checking each kept proof, and that none has denials if the cluster kept its acks, even behind a lying gateway.

Seed 33,000,000,005 found an older fault. After a rollback, a carrier's text and its photos were refused in one round, for want of a grant that the cluster had lost. Those counted as two refusals, which is final, so the sync failed although the next round would have mended it. Refusals now count once a round.

## What is left

- A fork whose two sides never exchange receipts is not found. Tablets that only sync together through a carrier pass on receipts only for the riders' own work.
- A host that merges its copies before a device asks leaves no proof.
- One item of a space is challenged in a pass. If the replica that was queried merely lags on that one, an older loss is mended with no warning.
- A plain sync file carries no saved work, and so shows no fork. See [three gaps](bugs/oakum-gaps-in-the-proof-of-a-loss.md).
- The mirror keeps no receipts, and so finds no fork.
