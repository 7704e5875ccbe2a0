# A mirror, an audit, and a cluster founded from them

## The problem

The only continuous copy outside the host was a device with every key. In a study that the project was given, not our own, such a device refilled a new cluster with 29 of 100 photos,
and 100 MB of photos were zeroed on all three nodes with no warning.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a mirror? | A fourth replica without a vote; a device in every space; a reader of its own | The last. A replica is in the host's map, and has incarnations that its peers note. A device has keys. It shares `Pull`, `PullQueue`, `Grown`, the eraser and the scrub with replicas, but not `Follower`, which is mostly about votes. |
| How is it admitted? | A new signed record, or an ordinary certificate | A certificate for a hash of its key. So withdrawal is a plain revocation, which 0.5.0 passes on, and the credential is no use as a device's. It costs new key epochs, and no list of mirrors exists. |
| Through a gateway? | Yes, with a flag in forwarded frames; or straight to each node | Straight. A gateway of 0.5.0 would forward that flag from any device. The mirror also stays out of the line, and runs in the shards' slow lane. |
| An item that a source lists and cannot supply | Give it a damaged place, as replicas do; or keep nothing | Nothing. One made-up id that is called an access record would shut its space in a founded cluster. The price is a lag that keeps growing when two replicas have really lost an item. |
| A revoked device's late edits | Leave them undated, and so kept; or copy the replicas' dates | Copy them. Without that, a thief's edit took effect in a cluster that ran on the mirror's rows. Each reply names its node's revocation list, and counts only once the mirror has that. |
| The feed's cursor | On the disk, or in memory | In memory, and reset hourly. A false place then heals, and the spaces' cursors make rereading cheap. |
| A fair sample of chunks | Scan all keys; take the next key after a random hash; keep rows in a random order | The rows, of about 80 bytes for each item and chunk. A scan grows with the store, and a host can work out which keys a seek favours. |
| Founding | Pull every item into each node; or copy rows, and confirm a restore | Copy and confirm. That brings new keys, a generation, lost notices and the named administrator with no new rule. The number of partitions must stay. |

## Measurements

`port-call.json` was cut to 800 devices on three servers, with its whole peak: 9.3 devices a second that return with 2,000 changes each, and 40 live editors. Everything shared five cores of a busy machine. The runs alternated.

| | With a mirror | Without |
| --- | --- | --- |
| Servers' CPU for each device, ms | 57.5, 55.3, 56.5 | 53.6, 54.1, 50.8 |
| Longest lag, s | 14, 14, 14 | |
| The mirror's CPU in about 52 s, s | 11.6, 10.6, 9.5 | |

That is 7% more on average, and 11% in the worst pair. The lag leaves out the first 10 s, since the servers had been down before. A store of full size, twelve servers and a distant mirror were not tried.

| With 1 GB of attachments, on loopback, once or twice each | On disks | All cold, in SeaweedFS |
| --- | --: | --: |
| The first copy | 9 s | 32 s |
| An audit | 1.5 s | 26 s |
| An audit with one node down | 41 s | |
| Founding five nodes | 7 s | |

A cold audit reads a pack of 4 MiB for most samples, up to 1.9 GB a node. So it runs daily and not hourly, and needs about 30 MB/s from a bucket to end within a minute.

## What the tests found, and what is left

- The simulation's check of fences took a replica's reply to the mirror for a frame between replicas, in 3 of 80 seeds. It now passes over the mirror's links.
- I first let a mirror call itself current by a cluster that the fleet had left. It now stops at the notice, if the former host passes that on.
- A sheet of keys that reaches the cluster after its record is not fetched. Members mend that in a founded cluster, as in any other.
- The mirror takes the host's word for dates, and for what it does not list. Only devices notice what was withheld.
