# Restarts and rebuilds

These figures show how soon a [store](../../docs/internals/storage.md) answers after a crash, and how long an empty node takes to copy its share.

## Restarting after a kill

```sh
blindrelay bench restart --store server --changes 300000000 --dir /big/disk --json
blindrelay bench restart --store device --changes 10000000 --bundle-limit 1 --dir /big/disk --json
```

The benchmark builds the history of `port-call.json` for more or fewer ships, from real signed and
encrypted changes. It kills the store's process during a sync, drops the store's files from the page
cache, starts a new process and checks its answers. It needs Linux, and about 170 bytes of free disk
a change. 300 million changes take 10 to 25 minutes.

Each row is one run on a 32-core AMD EPYC VM that other jobs kept at a load average of 20 to 80. The
program's own files were in the page cache. Times are in seconds.

### A server

One of three nodes is killed with its log nearly full, and stays down for 15 s. Each run had 12 cores of its own.
That of 300 million had [higher compiler thresholds](../heap-in-a-storm.md#hot-methods-that-stayed-in-the-interpreter) than the default, and those shorten a start. The goal is a first answer within 3 s and 512 MB, and 130 bytes a change,
also at 300 million changes. That is met, and the further aim of 1 s is **missed**.

| Changes | Bundles | First answer | Resident then, MB | Voting | Changes missed | First sync | First read | Peak, MB | Bytes a change |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 20 million | 1,915,072 | 1.9 | 324 | 4.0 | 112,410 | 0.4 | 0.7 | 342 | 116.6 |
| 100 million | 9,579,714 | 2.2 | 353 | 4.3 | 112,637 | 0.3 | 3.5 | 410 | 116.9 |
| 300 million | 28,725,070 | 1.4 | 301 | 3.8 | 112,563 | 0.2 | 3.2 | 395 | 115.8 |

- *First answer* and *voting* count from the start of the process. The answer says which of some
  bundles the node holds. Voting means that it has caught up in all its partitions.
- A second node is then killed, so that nothing completes without the restarted one. *First sync* is
  a device's edit and sync. *First read* is a new device's download of a whole ship's space, about
  50,000 changes, and its read of the busiest document.
- *Peak* is the highest resident size up to the end of all that.

### A device

An archive that follows every space is killed in the middle of a download.

| Changes | Bundles | Spaces | First answer | Resident then, MB | First read | First sync | Changes fetched | Peak, MB | Bytes a change |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 million | 287,293 | 70 | 0.8 | 94 | 0.4 | 0.9 | 9,136 | 220 | 129.4 |
| 30 million | 2,871,886 | 700 | 0.6 | 94 | 0.4 | 1.4 | 8,934 | 270 | 127.6 |
| 300 million | 28,725,070 | 7,000 | 0.3 | 94 | 1.0 | 1.5 | 12,315 | 475 | 127.5 |
| 10 million | 10,000,000 | 232 | 0.5 | 97 | 0.3 | 2.4 | 6,644 | 314 | 586.3 |

- *First answer* counts from the start of the process to the reading of an everyday document. The
  store is unlocked with a key, so a passphrase's deliberate delay is not in it.
- *First read* is of a ship's busiest document, about 6,000 changes. *First sync* covers every space,
  and fetches the rest of the interrupted download. The archive has a heap of 256 MB.

### What these figures leave out

- The history is loaded without snapshots. So each first read replays its document, and the room that
  snapshots take is not counted. At 300 million changes that document is one of the long ones, with
  100,000 changes more.
- It is loaded one space after another, which packs a store better than years of mixed arrivals.
- The size on disk includes the log.
- A server whose bundles have one change each was [last measured in 0.1](../restart.md#the-servers-of-01).
- In a device's run, the servers hold only the index of what the archive already has.

## Rebuilding an empty node

This run was made at ab91232 on an AMD EPYC VM (32 cores, Linux, Java 17) on which other programs
kept 20 or more cores busy, so the times are rough.

| `blindrelay bench rebuild --changes 5000000 --dir D`, one run | |
| --- | --- |
| Store | 480,361 bundles in 116 spaces; 653 MB |
| From the start to the vote | 31 s, or 159,000 changes a second |
| CPU of the rebuilt node, with its start; of both peers | 131 s; 20 s |
| Peak memory | 656 MB |
| **Projected** to 75 million changes | 33 minutes of CPU: about 8 minutes on 4 cores, if the disk and the network keep up with 20 MB/s |

In `workloads/knobs/rebuild.json` a server with 2 cores rebuilds about 600 MB all through a storm. On an
idle machine it voted after 59 s, and used 79 s of CPU. The storm's p50 was 1.6 times, and its p99
**2.5 times**, that of `tenfold-history.json`, which is the same storm without the fault. That **misses**
the goal of at most doubling the p99. Each is one run; [the journal](../heavy-knobs.md#every-knob) has their
times and the method.

A newcomer that also serves other partitions has not been measured.
