# Getting near what the link alone needs

Figures are single runs of `./blindrelay fleet run workloads/knobs/NAME.json` on a 32-core AMD EPYC VM.
"Busy" means that other programs kept 8 to 28 cores busy; there, go by bytes and by times that the link
sets. None came from MEASUREMENTS.md. The transport was replaced between "before" (84b4dbf) and "after".

**What the link needs** is five round trips, plus the heaviest direction's bytes, plus the outages.

| Knob | Link alone, for the p99 device | p99 before | p99 after | Ratio |
| --- | --- | --: | --: | --: |
| `frequent-drops`, busy | 7 outages of 1 s | 17.9 s | 8.0 s | 1.15 |
| `satellite-link`, busy | At most 15.5 s: eight times 3.9 MB, and 3 s | 23.9 s | 20.4 s | 1.3 or more |
| `mobile-link`, idle | 1.39 s: 1.36 MB up, and 0.3 s | 2.7 s (1e8ceb5) | 2.2 s | **1.57** |
| `port-call-link`, busy | About 3.5 s: one outage, two connections, 1 s of bytes | Not run | 3.8 s | 1.1 |

The first two were run at about 4818d8f, the third at 26f7bdc and the last at 0986a5d.

## Drops

We guessed at repeated listings and offers. Reading the code gave a larger cause. After a drop the
device stopped taking attachments along with their bundles, so all later bundles waited in memory behind
the first photo, and the next drop lost them. More bytes meant more drops: the p99 device took 7.8 MB
and 17 drops. Keeping those bundles for the whole sync (`Shelf`) gave 3.5 MB and 7 drops, which is what
it takes without drops. Telling the server which parts to skip would do as well, but needs the protocol.

Waiting between attempts had also grown to 500 ms within a one-second outage. It now follows the
outage's length.

## A shared link

A trace of one satellite sync showed the downlink idle for 12 s. The round's download had ended, and the
next round waited for the upload, while shipmates' work piled up on the servers. And the mean device sent
756 KB against 390 on a fast link, since a crew that arrives together is all told "missing".

| Option | Result |
| --- | --- |
| **Read again while the upload waits for the link** | Kept. With the next, the median fell from 16.8 s to 15.1 s. |
| **Leave little in the link, and offer again what is next** | Kept. 756 KB fell only to 670: the reply takes about as long as a bundle does. |
| Let other frames overtake uploads inside the link | Not built. It frees requests, but bodies already queued could not be taken back. |
| The replica promises an item to the first who offers it | Not built. It is exact, but needs state and a timeout for a shipmate who drops. |

## Chasing shipmates

On `mobile-link` the slowest device had its acks at 1.3 s and ended at 2.9 s. Each leased read found one
more shipmate's upload, gave up its lease to fetch it, and read again: four times. P4 demands whatever was
acked meanwhile, so a device's own bytes understate what it needs.

An earlier note refused to hold a lease through a fetch, since the design gives bulk transfers none. But
safety rests only on completing within the lease. The rule is there for writers' sake, and a small fetch
does not lengthen the lease. Both sides were run on an idle machine, with the shard's lanes off in the first:

| Fetch allowed under the lease | Up to date, p50 / p99 | Last ack, p50 / p99 | Live ack, p99 |
| --- | --- | --- | --: |
| None | 1,310 / 2,482 ms | 782 / 1,442 ms | 247 ms |
| **768 KiB** (c5b49e1) | 1,178 / 2,185 ms | 818 / 1,507 ms | 237 ms |

Syncs gain a tenth, and acks lose 5%. It also saves a signed read in most second syncs. The simulation
passed 2,300 fresh seeds with it. `mobile-link` still misses 1.5 times, after these two attempts.

## Round trips

A full sync already took five, but only in the easy case. These each added more, and are gone:

- Eight spaces fetched at a time. Now 24 share one window.
- An attachment above 1 MB came 512 KB a round trip, one attachment after another.
- A long log was listed and fetched by turns, and then listed in full from two more replicas.
- A tree comparison had one request open. Now it has eight, but still takes a round trip a level.

## The device's CPU

In a profile of `port-small.json`, Ed25519 was 569 of the syncing threads' 735 Java samples. Checking only
an author's last bundle, and trusting the hash chain for the rest, would let devices disagree on a bad
signature. So the checks moved to the link's thread, which is the device's second core (e4d72a7). That
saves waiting, not CPU. A new device with 10,000 bundles still takes 1.7 s, where it took 2.2.

**Not built: one answer for each node.** A read gets 6.7 signed answers from four nodes, since each shard
signs its own. Joining them would make each wait for the node's slowest shard.

## Towards 1.25 times

The fleet now reports what the link alone needs, from the bytes that each first sync moved. That flatters
waste, so read it beside the bytes. One run each, on 20 cores that other programs kept busy; p99 in seconds.

| Knob | b3eb6dd | 9dc960f | Link alone, at 9dc960f | KB sent, mean |
| --- | --: | --: | --: | --- |
| `satellite-link` | 17.6 | 14.3 | 12.7 | 675, then 377 |
| `frequent-drops` | 8.4 | 7.4 | 7.0 | 470, then 472 |
| `mobile-link` | 2.01 | 2.00 | 1.38 | 478, then 374 |

Nothing was done for `frequent-drops`. Its devices waited 0.9 s for a core in the first run, and 0.15 in the second.

**First attempt: [reservations](reservations.md).** They took the duplicates off the satellite's uplink. They do not help
the slowest device on `mobile-link`, which has a link of its own and is the first of its crew.

**Second attempt: read again sooner.** A trace showed that device's downlink idle for most of its upload, since it read
only every 250 ms. It now reads after half a round trip. On `six-ships/mobile-link`, on 12 quiet cores, alternating:

| Gap | Slowest of 48 devices, ms (the link alone needs 1,205) | Median |
| --- | --- | --- |
| 250 ms | 1,560, 1,768, 1,575 | 986, 1,032, 1,034 |
| **Half a round trip** | 1,416, 1,465, 1,554 | 1,005, 1,024, 1,031 |

An earlier pair on busy cores went the other way, 1,627 against 2,158, with core waits of 106 and 485 ms.

**`mobile-link` as written still misses**, at 1.45. Its devices waited 0.3 s for a core, which is half of the gap. Two more runs, with core
waits of 1.0 and 1.6 s, took 4.4 and 4.7 s. It needs a run on an idle machine.
