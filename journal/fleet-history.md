# Building the fleet's history

`port-call.json` starts with 300 million changes, which must be real: signed, encrypted, and packed
no better than the product would pack them. The figures here are from a 32-core EPYC VM that other
builds kept fully busy, so they are thread CPU times where that was possible.

## Spaces are not independent

The plan was to build each space on its own. Reading the workload's rules closely showed that this
cannot be done directly. A device has one stream for all its spaces, and a text edit draws content
only if it inserts, which it must if the text is empty. So where a burst starts in its stream
depends on lengths that other devices changed, in other spaces.

`HistoryPlan` therefore draws everything once, in order, keeping only two lengths for each
document. SplitMix64's state is a counter, so content is skipped in one multiplication. The pass
notes the stream's state at the start of each burst, and from those any space replays alone.

For `port-surge.json` the pass takes 23 s of one core, and the heap then holds 574 MB with every
space kept, the kit's roster included. A server's worker keeps only its own quarter.

The expected documents in `SpaceHistoryTest` come from a separate, naive Python reading of the
rules, with real strings and lists. The two agreed at the first comparison.

## Getting it into the servers

| Option | Verdict |
| --- | --- |
| Edit through devices, and sync after each burst | Not built: 28 million syncs. |
| Build centrally, and ship the bundles | Not built: about 29 GB, three times over, through tunnels that `MEASUREMENTS.md` puts at 275 MB/s. |
| **Each replica builds its own copy** | Chosen. Nothing crosses the network. |

The third needs all replicas to produce the same bytes. Ed25519 and the merge are deterministic, so
only nonces differ. They come from a generator seeded with a secret of the kit and the space's id.
A nonce then repeats only in another copy of the same change. Keys and ids are still random, so
placement is too.

Building took 8.3, 9.7 and 10.7 µs of CPU a change in three runs of ten home spaces (505,000
changes in 48,000 bundles, 97 bytes a change). That projects to about 3 minutes for a 4-core
server's 75 million, before the store's own writes.

Enrolling 40,110 devices and granting 7,000 spaces took 51 s, and makes a kit of 204 MB.

## Devices get their history by syncing

Copying a prepared store would be quicker, but it would be the simulator's idea of what the client
keeps. Syncing gives the client's own cursors and snapshots. Shipmates sync one after another, so
that each sees the snapshots that the last one published. That costs time: in the first run of
`port-small.json`, 29 ships were done in 8 s and the one with the long document needed 25 s.
