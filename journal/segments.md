# Bodies in blob files, or in segments of our own

## The problem

RocksDB writes each body twice: to its log, and later to a blob file, by way of a memtable.
[storage-engines.md](storage-engines.md) shows that this beats keeping bodies in the tree. But bodies
never change, so a plain append-only file could take each just once.

| Option | Bodies | Index rows | Fsyncs for each sync |
| --- | --- | --- | --: |
| Blob files | RocksDB's log, then blob files | RocksDB | 1 |
| Segment | Our file; RocksDB holds offset, length and CRC | RocksDB | 2 |
| Segment as the log | Our file | Our file, and RocksDB with no log; opening replays the tail | 1 |

The fsyncs were counted with `strace -c`: 11,063, 22,061 and 11,057 for 11,000 syncs.

## The trial

Commit 792e405 has both prototypes behind `Engine`, and c921a9b removes them. With that commit's
`cli/target/blindrelay.jar`:

    java -cp blindrelay.jar org.blindrelay.fleet.trial.SegmentTrial DIR blobs|segment|log COUNT BYTES PER_SYNC

One thread writes to 7,000 spaces: a lookup, four index rows and a body for each item. It reopens the
store, times random reads from a warm page cache, and then compares every body with what was written.
None was wrong. The prototypes have one file that never rolls over, serve one thread, and were not
tested with crashes.

The machine was a 32-core AMD EPYC VM with ext4 and a load average of 30 to 70, and the trial had four
of its cores. Write CPU is the whole process's, flushes and compactions included. Figures are medians
of three runs taken in turn. The time of a sync is wall time, and the least reliable.

| Bodies | Option | Write CPU, µs (range) | Read CPU, µs | A sync, µs | Written, MB | On disk, MB |
| --- | --- | --: | --: | --: | --: | --: |
| 100,000 of 300 bytes, 10 a sync | **Blob files** | 35 (30 to 40) | 5.5 | 370 | 109 | 53.5 |
| | Segment | 45 (39 to 52) | 4.4 | 699 | 76 | 49.4 |
| | Segment as the log | 31 (29 to 35) | 4.5 | 288 | 74 | 74.1 |
| 1,000,000 of 1.2 KB, 100 a sync | **Blob files** | 23 (22 to 23) | 9.0 | 592 | 3,147 | 1,429 |
| | Segment | 19 (18 to 19) | 6.7 | 850 | 1,757 | 1,389 |
| | Segment as the log | 18 (17 to 21) | 8.2 | 465 | 1,817 | 1,636 |
| 20,000 of 50 KB, 4 a sync | **Blob files** | 189 (177 to 204) | 55 | 504 | 2,019 | 1,008 |
| | Segment | 118 (101 to 151) | 17 | 689 | 1,012 | 1,007 |
| | Segment as the log | 105 (91 to 123) | 18 | 483 | 1,018 | 1,012 |

## The result: segments win on CPU and bytes written, and blob files stay for now

That was later reversed: see [segment-log.md](segment-log.md).

For large bodies, segments take about 40% less CPU to write, 70% less to read, and write half the
bytes. For the history's kilobyte bundles they save a fifth of the write CPU.

By arithmetic from the 50 KB rows, a port sync that uploads 0.5 MB to three replicas and downloads
3.5 MB would save about 5 ms of server CPU, of the 40 ms that the goal allows. That was not measured
end to end. Each option has a price:

- **The plain segment** puts a second fsync before every ack, and so costs more CPU for small bodies.
  It also breaks `Engine`'s promise that a crash keeps whole batches: RocksDB may make a pointer
  durable before its body.
- **The segment as the log** keeps that promise and the single fsync, but its index rows stay in the
  file for good. That is 14% more disk for kilobyte bundles, and 39% more for small ones. It also
  makes recovery, torn tails, a full disk and concurrent shards our code, under every ack.
- Neither gives back the space of a deleted body.

If storage comes to lead the server's profile, try a segment for large bodies alone, where most of
the gain is.
