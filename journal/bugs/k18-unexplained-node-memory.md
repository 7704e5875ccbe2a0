# K18: node memory that no page accounts for

Status: open. The large part is explained, and a slow growth is not. There is no script.

The tester of open bugs ran three nodes with `-Xmx256m` and native memory tracking. While one device uploaded 40,000 bundles and 240 photos, a node's resident size went from 200 to 267 MB. With 200 devices arriving
in 10 s at starved nodes, it reached 339 MB. It stayed within 10 MB of what the JVM had committed. The full-size surge, in which 0.9 to 2.3 GB were seen, was not run.

A second try, at bdae41c7, ran three nodes with `-Xmx2048m` and native memory tracking for 31 minutes. In each of 82 surges, 120 devices synced at once, each with 30 bundles and a photo of 300 kB.
All were up to date every time. These are node 0's figures in MB; the others' were close.

| After surge | Resident | Heap, committed | Heap, resident | Other anonymous memory |
| --: | --: | --: | --: | --: |
| None | 211 | 160 | 56 | 117 |
| 4 | 318 | 160 | 124 | 155 |
| 15 | 661 | 884 | 430 | 193 |
| 45 | 750 | 884 | 458 | 254 |
| 82 | 864 | 884 | 484 | 341 |

**Most of it is the heap.** It went from 160 MB to between 884 and 1,254 in the course of the first ten surges, as `-XX:MinHeapFreeRatio=94` asks of a full collection, and then stayed. That is
[by design](../heap-in-a-storm.md), and `-Xmx` bounds it.

**The rest grew by 2 MB a surge, and had not stopped.** The caches may reach 128 MB of RocksDB's blocks and 16 MB of recent bodies for each shard, besides the memtables. The JVM counted 112 MB as "other",
where the recent bodies are. With the block cache cut to 8 MB, in a run of 128 surges in 23 minutes, it still grew by 1 MB a surge, to 314 MB, and a third of that growth was the JVM's. So the block cache is about half of it.
Whether the rest is a cache that is still filling, the allocator, or a leak, these runs were too short to tell. No node failed.

## After closed links were freed

[Closed links kept their TLS engines](handles-1-closed-links-keep-descriptors.md) until a full collection. With 600 tablets coming and going, a study of 0.3.0
measured a node growing from 319 to 593 MB over 10,500 links, which is 28 kB a link. With the fix, the same trial went from 283 to 368 MB.
I then split node 0's resident memory by address, in MiB:

| Links so far | Heap | All else |
| --: | --: | --: |
| 11,154 | 224 | 145.8 |
| 13,691 | 244 | 146.5 |
| 17,440 | 270 | 146.9 |
| 19,300, once the heap had been enlarged | 546 | 149.7 |

So links no longer grow the memory outside the heap: under 0.2 kB each. The remaining 8 kB a link are in the heap, whose old generation filled until the
collector enlarged it. That is one run of ten minutes with hardly any writes. The surges above were not repeated. Their 120 links would have left
about 0.8 MB on each node, which is near the unexplained part, but short links may have been collected young. The entry stays open.

## The surges again, at 0.5.0

Three nodes had a fixed heap of 512 MB, all touched at the start. In each of 374 surges, 120 devices synced 30 edits in a bundle each, and a photo of 30 kB. All were up to date every time.
These are node 0's figures in MB; the others' were close.

| After surge | 1 | 106 | 196 | 286 | 374 |
| --- | --: | --: | --: | --: | --: |
| Anonymous memory outside the heap | 95 | 156 | 233 | 252 | 284 |

The growth slowed from 0.7 MB a surge to 0.3, and had not stopped. At the end the JVM counted only 90 MB besides its heap, so the growth is in native code.
The block cache may take 128 MB, and the memtables 36 MB for each table, which could be most or all of it. So this one run neither shows a leak nor rules one out.

There is still no script, because no run has passed a limit that one could demand. The README allows 1 GB.
