# What limits MindooDB, and what we do about it

The design began from MindooDB 0.0.53. **Most of the limits found there are gone in 0.5.8**, so judge
MindooDB by [the last section](#measured-again-at-058). The sections before it stay because they explain our design.

Their figures come from the project's starting measurements: MindooDB 0.0.53,
commit f5b064c, on a shared 32-core AMD EPYC VM with a 0.3 ms fsync, medians of three runs. We did
not repeat them. Our own figures are in `docs/`.

## The problem

MindooDB is the nearest existing system: signed, encrypted changes, merged on the devices, behind a
server that cannot read them. We need 300 million changes and 20,000 devices returning at once.
Before building, we had to know which of its limits come from that model, which we share, and which
only from its implementation.

## The first guess was mostly wrong

The suspect was the layer above the store: an index of documents and a list of processed changes,
both thought to be rebuilt in memory on every open. Only "in memory" held up. The index is loaded
from a checkpoint, and one cursor stands in for the list. Work on that layer would have left every
limit below in place, because they belong to the disk store and the sync protocol.

## What limited 0.0.53

| Limit | Evidence | What we do |
| --- | --- | --- |
| Opening visits every entry | 25 s for 100,000 entries, 74 s for 300,000. Some 95% is a migration check, but removing it leaves 1.1 s and 4.6 s, which still grows with the store. | Indexes live in RocksDB or SQLite. Opening replays a capped log and reads a few counters. |
| Memory grows with entries | 2 KB of metadata each. At our size that would be 600 GB (arithmetic, not a run). | Nothing is indexed for each change, only for each bundle, and caches are bounded. |
| The index has a hard ceiling | It is written as a single JSON string, and V8's longest string is reached near 459,000 entries. With 470,000, compaction failed, as did reopening after a simulated crash. | No structure is ever serialised whole. |
| A sync costs what is stored, not what is new | The server hashes its whole database into a Bloom filter: one change took 51 ms to push into 10,000 entries and 508 ms into 300,000. Mirrors swap complete id lists. | A reader resumes from its place in an arrival log. If that place is gone, a stored Merkle tree finds the difference. |
| Every change pays the fixed costs | Two files, four fsyncs, 9.7 KB of disk, a signature and 1,075 bytes on the wire. 2,000 edits took 7.3 s to upload and 4.2 s of server CPU; Evolu and Jazz needed under 0.1 s of either. | Changes travel and are stored in bundles, with one signature and one index entry each, and bundles share an fsync. See [bundle-signatures.md](bundle-signatures.md). |
| An ack stands on one disk | The server that answers is the only one known to hold the change. | An ack is two signed receipts from different replicas, each given after fsync. |
| Snapshots carry their history | A document of 100,000 changes loads in 3.3 s from one, and 30 s without. A new device spends 0.5 s fetching and 1.5 s loading. | Our own CRDT, whose snapshot gives the current value first and leaves merge metadata to be read on demand. |

## What we concluded

None of these follows from end-to-end encryption. They are two habits: doing work in proportion to
the whole store, and paying for each change what could be paid once for many. The design forbids
both. Repairing them in place would have replaced the store, the protocol and the snapshot format,
which is most of the system, so blindrelay is new code and shares none with MindooDB.

It also set the yardstick. MindooDB 0.0.53 was about a hundred times slower than the fastest relays on the
same job, so beating it would show little. `blindrelay bench relay` is compared with Evolu and Jazz.

## Measured again, at 0.5.8

These figures are from a separate study of 8 January 2027, and we did not repeat them either. It built
MindooDB 0.5.8 (f1fa583) unchanged, and ran it beside blindrelay 0.3.0 (a32073f) on two cores of a busy
AMD EPYC VM; most runs on large stores and long histories had one core. The machines differ from the first study's, so compare
the two versions by how their costs grow, and not by their times.

| What we said of 0.0.53 | At 0.5.8 |
| --- | --- |
| Opening visits every entry | No longer true. New tenants are stored in SQLite, which opens in 12 ms with 2,000 entries or a million. |
| Memory grows with entries | No longer true of the server, which restarts in 134 to 143 MB at those sizes. |
| The index has a hard ceiling | No longer true. A million entries work; a larger run was not completed. |
| A sync costs what is stored | True only without a cursor. Pushing one change takes 44 to 57 ms at each size, and mirrors have stopped swapping id lists. A pull with no cursor took 104 s and 107 MB at a million entries, in one run. By the code, a mirror forgets its cursors when it restarts. |
| Every change pays the fixed costs | Still true, with less disk: 2,702 bytes a change. The server checks one signature and makes another for each, at 1.2 ms of CPU in all. |
| An ack stands on one disk | Still true. A trace shows that the ack follows an fsync. By the code, mirrors copy only afterwards. |
| Snapshots carry their history | Still true. A new device took 3.6 s and 1.8 MB to read a document of 100,000 changes; ours took 75 ms and 36 KB. |

Relaying 2,000 small edits took blindrelay a 35th to a 50th of MindooDB's time to upload, and a 14th to a 25th to download
(medians of three, with blindrelay run before and after). The set-up favoured MindooDB, which had one server and no TLS
against our three with TLS.

We have no lead to claim in restart time or memory. With a million changes, MindooDB gave its first ack 2.3 s after
it started, in 135 MB. In a single run, a blindrelay node answered after 1.6 s and voted after 2.4 s, in 180 MB.

So one conclusion above was too strong: MindooDB did replace its store in place, and with that lost most of the
work that grew with the store. The differences that remain are the cost of each change, long histories, and acks that two
servers stand behind.
