# Pacing the scrub, and where a backup runs

Both read a whole store that is busy with syncs.

## The scrub runs on the shards' loops

A thread of its own could use RocksDB's checksums, and would never hold up a request. But it could not
mark damage or delete a part without racing the shard, and the simulation could not run it. On the loop,
the cost is the length of a step, so a step is 64 KiB, or 16 small items.

Pacing by bytes alone would not do. A bundle of one change is about 260 bytes, and checking its signature
costs far more than reading it, so 8 MiB/s would be 32,000 signatures a second. Each object therefore
counts 4 KiB more. On 20,000 such bundles, one shard's eighth of the pace checked about 260 a second, and
the whole process used 0.045 of a core (the metrics, read every 4 s for a minute, on a busy VM). That
is at most 170 µs a bundle. Projected to a node with 7 million bundles, a pass takes about an hour and
20 core-minutes.

A checksum would catch nearly all rot without the signature. We check it because an item's id does not
cover it, and a byte that flipped before RocksDB summed it would pass every other test.

A scrub that stops whenever devices are about never ends on a busy node, which is the one that needs it.
Ours drops to a tenth. We have not measured its effect on a storm: it starts ten minutes after the
node, so **none of our benchmarks includes it**.

## A backup runs in its own process

| Option | Verdict |
| --- | --- |
| The node runs RocksDB's backup engine | A hung backup disk would hang the node's stop, and the node would need the right to write there. |
| Another process opens the live store read-only | Compaction deletes files under it. |
| **The node makes a checkpoint of hard links, and the command copies that** | The node's share is one flush. Pace, priority and failure are the command's. |

The command asks by leaving a file in the node's directory. That needs no port and no credential beyond
the right to read the node's keys, which it copies anyway.

With 221 MB in the store, the first backup took 4.8 s at the default 64 MiB/s, the second 1.0 s and
40 KB, and a restore 1.8 s. We had expected an incremental backup to read little too. It read 228 MB:
RocksDB names a shared blob file by its checksum, and computes that each time.

A restore needed no new protocol, since every start already assumes an old disk. We also restored four
nodes of which two were backed up before the fourth was added, and two after. They came back on the
newer map, and a device found nothing missing.
