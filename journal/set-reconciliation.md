# Finding what is missing: logs, a tree, or a rateless IBLT

## The problem

Every sync, and every replica that follows a peer, must find the items that it lacks. We built
arrival logs with a Merkle tree as the fallback, on the advice of the project's starting design and without a measurement.
That is two mechanisms and a cursor for each source. Either of two others could do the job alone.

| Option | How it works |
| --- | --- |
| Log, then tree | `Pull` as shipped |
| Tree | The same code with no cursor |
| IBLT, fresh key | A rateless invertible Bloom lookup table. The reader picks a SipHash key for each pull, so nobody can craft ids that cancel. Both sides scan their ids once. |
| IBLT, stored | The same under a lasting key. The first 2,048 cells are kept on disk, and brought up to date from the log as the tree is. |

A cell is about 42 bytes. The reader asks for 16 cells, then for three times as many or 1.5 times
the difference in the sets' sizes, whichever is more.

## The trial

Commit 87d4f78 has it, and b16a12e removes it. With that commit's `cli/target/blindrelay.jar`:

    java -cp blindrelay.jar org.blindrelay.fleet.trial.ReconcileTrial DIR 5000 5000 100000 1000000

The first size is a warm-up. Both stores are RocksDB, reopened after filling, in a warm page cache.
A run ends when the reader knows which ids to fetch, since fetching is the same for all. Every run's
answer was compared with the true difference, in both directions, and none was wrong.

The machine was a 32-core AMD EPYC VM with a load average near 50, and the trial had four of its
cores. So the figures are counts and thread CPU time: medians of 21 or 101 runs, and of 3 for scans
of the larger spaces. CPU time may be off by half.

"All held" is a reader that got those items elsewhere, or uploaded them. "Replaced" is a source whose
log is in another order, so that the cursor fails.

### Bytes both ways; round trips

| Case | Items | **Log, then tree** | Tree | IBLT, fresh key | IBLT, stored |
| --- | --: | --: | --: | --: | --: |
| Nothing new | 5,000 | 79; 1 | 117; 1 | 728; 1 | 728; 1 |
| | 100,000 | 80; 1 | 118; 1 | 739; 1 | 739; 1 |
| | 1,000,000 | 80; 1 | 118; 1 | 744; 1 | 744; 1 |
| 1 new | 5,000 | 116; 1 | 2,497; 4 | 728; 1 | 728; 1 |
| | 100,000 | 117; 1 | 3,018; 5 | 739; 1 | 739; 1 |
| | 1,000,000 | 117; 1 | 3,164; 6 | 744; 1 | 744; 1 |
| 30 new | 5,000 | 1,075; 1 | 31,555; 4 | 2,800; 2 | 2,800; 2 |
| | 100,000 | 1,076; 1 | 47,907; 6 | 2,811; 2 | 2,811; 2 |
| | 1,000,000 | 1,076; 1 | 53,442; 6 | 2,864; 2 | 2,864; 2 |
| 1,000 new | 5,000 | 33,088; 1 | 219,553; 5 | 62,526; 2 | 62,526; 2 |
| | 100,000 | 33,089; 1 | 920,878; 9 | 63,937; 2 | 63,937; 2 |
| | 1,000,000 | 33,089; 1 | 1,192,431; 12 | 64,073; 2 | 64,073; 2 |
| 1,000 new, all held | 5,000 | 33,088; 1 | 117; 1 | 728; 1 | 728; 1 |
| | 100,000 | 33,089; 1 | 118; 1 | 739; 1 | 739; 1 |
| | 1,000,000 | 33,089; 1 | 118; 1 | 744; 1 | 744; 1 |
| Replaced, same set | 5,000 | 154; 1 | 117; 1 | 728; 1 | 728; 1 |
| | 100,000 | 156; 1 | 118; 1 | 739; 1 | 739; 1 |
| | 1,000,000 | 156; 1 | 118; 1 | 744; 1 | 744; 1 |
| Replaced, 30 each way | 5,000 | 54,395; 5 | 54,358; 5 | 6,165; 3 | 6,166; 3 |
| | 100,000 | 89,633; 6 | 89,595; 6 | 6,227; 3 | 6,227; 3 |
| | 1,000,000 | 101,031; 6 | 100,993; 6 | 6,337; 3 | 6,337; 3 |

### CPU in µs, source / reader

| Case | Items | **Log, then tree** | Tree | IBLT, fresh key | IBLT, stored |
| --- | --: | --: | --: | --: | --: |
| Nothing new | 5,000 | 4 / 6 | 3 / 6 | 2,800 / 2,800 | 4 / 18 |
| | 100,000 | 2 / 5 | 4 / 5 | 63,000 / 63,000 | 2 / 13 |
| | 1,000,000 | 2 / 5 | 4 / 5 | 610,000 / 890,000 | 5 / 20 |
| 1 new | 5,000 | 8 / 8 | 77 / 79 | 3,300 / 3,200 | 2 / 14 |
| | 100,000 | 7 / 6 | 130 / 130 | 70,000 / 74,000 | 2 / 14 |
| | 1,000,000 | 12 / 8 | 87 / 100 | 750,000 / 840,000 | 2 / 17 |
| 30 new | 5,000 | 16 / 28 | 1,600 / 1,500 | 3,200 / 3,100 | 7 / 39 |
| | 100,000 | 16 / 26 | 2,900 / 2,100 | 75,000 / 69,000 | 6 / 42 |
| | 1,000,000 | 25 / 45 | 4,000 / 2,900 | 970,000 / 780,000 | 6 / 40 |
| 1,000 new | 5,000 | 430 / 860 | 15,000 / 13,000 | 4,200 / 4,000 | 110 / 840 |
| | 100,000 | 420 / 960 | 84,000 / 57,000 | 79,000 / 84,000 | 110 / 920 |
| | 1,000,000 | 320 / 950 | 91,000 / 56,000 | 640,000 / 600,000 | 99 / 900 |
| 1,000 new, all held | 5,000 | 360 / 970 | 3 / 5 | 4,200 / 4,200 | 3 / 21 |
| | 100,000 | 310 / 940 | 3 / 5 | 71,000 / 70,000 | 2 / 13 |
| | 1,000,000 | 500 / 1,200 | 2 / 5 | 650,000 / 660,000 | 2 / 11 |
| Replaced, same set | 5,000 | 5 / 11 | 3 / 6 | 3,000 / 3,000 | 3 / 14 |
| | 100,000 | 4 / 8 | 4 / 5 | 64,000 / 65,000 | 2 / 13 |
| | 1,000,000 | 7 / 13 | 6 / 8 | 620,000 / 900,000 | 5 / 18 |
| Replaced, 30 each way | 5,000 | 5,600 / 4,900 | 5,600 / 4,900 | 6,900 / 7,000 | 15 / 72 |
| | 100,000 | 5,700 / 3,900 | 6,300 / 4,200 | 74,000 / 74,000 | 14 / 79 |
| | 1,000,000 | 5,800 / 3,500 | 5,400 / 3,500 | 850,000 / 690,000 | 12 / 77 |

### Rows read, source / reader

| Case | Items | **Log, then tree** | Tree | IBLT, fresh key | IBLT, stored |
| --- | --: | --: | --: | --: | --: |
| Nothing new | 5,000 | 0 / 1 | 1 / 1 | 5,000 / 5,000 | 1 / 1 |
| | 100,000 | 0 / 1 | 1 / 1 | 100,000 / 100,000 | 1 / 1 |
| | 1,000,000 | 0 / 1 | 1 / 1 | 1,000,000 / 1,000,000 | 1 / 1 |
| 1 new | 5,000 | 2 / 2 | 69 / 67 | 5,001 / 5,000 | 1 / 1 |
| | 100,000 | 2 / 2 | 65 / 63 | 100,001 / 100,000 | 1 / 1 |
| | 1,000,000 | 2 / 2 | 41 / 39 | 1,000,001 / 1,000,000 | 1 / 1 |
| 30 new | 5,000 | 31 / 31 | 1,338 / 1,278 | 5,030 / 5,000 | 4 / 4 |
| | 100,000 | 31 / 31 | 1,428 / 1,400 | 100,030 / 100,000 | 4 / 4 |
| | 1,000,000 | 31 / 31 | 1,058 / 998 | 1,000,030 / 1,000,000 | 4 / 4 |
| 1,000 new | 5,000 | 1,001 / 1,001 | 11,934 / 10,850 | 6,000 / 5,000 | 95 / 95 |
| | 100,000 | 1,001 / 1,001 | 42,097 / 40,932 | 101,000 / 100,000 | 95 / 95 |
| | 1,000,000 | 1,001 / 1,001 | 34,555 / 32,563 | 1,001,000 / 1,000,000 | 95 / 95 |
| 1,000 new, all held | 5,000 | 1,001 / 1,001 | 1 / 1 | 6,000 / 6,000 | 1 / 1 |
| | 100,000 | 1,001 / 1,001 | 1 / 1 | 101,000 / 101,000 | 1 / 1 |
| | 1,000,000 | 1,001 / 1,001 | 1 / 1 | 1,001,000 / 1,001,000 | 1 / 1 |
| Replaced, same set | 5,000 | 1 / 2 | 1 / 1 | 5,000 / 5,000 | 1 / 1 |
| | 100,000 | 1 / 2 | 1 / 1 | 100,000 / 100,000 | 1 / 1 |
| | 1,000,000 | 1 / 2 | 1 / 1 | 1,000,000 / 1,000,000 | 1 / 1 |
| Replaced, 30 each way | 5,000 | 2,618 / 2,563 | 2,617 / 2,562 | 6,030 / 6,030 | 9 / 9 |
| | 100,000 | 2,811 / 2,815 | 2,810 / 2,814 | 101,030 / 101,030 | 9 / 9 |
| | 1,000,000 | 2,037 / 1,977 | 2,036 / 1,976 | 1,001,030 / 1,001,030 | 9 / 9 |

### Upkeep

This comes on top, at every store. Each figure is from one run: CPU in ms, and KB written.

| Items | Tree, 30 added | 1,000 added | Stored IBLT, 30 added | 1,000 added |
| --: | --: | --: | --: | --: |
| 5,000 | 1.1; 7 | 4.3; 12 | 1.0; 58 | 1.7; 85 |
| 100,000 | 1.2; 24 | 17; 177 | 0.6; 55 | 2.1; 86 |
| 1,000,000 | 1.2; 37 | 24; 594 | 0.5; 56 | 2.0; 86 |

## The choice: logs stay, and so does the tree

- **The log wins the usual case.** It takes one round trip and 33 bytes an item at any size. For 30
  new items the tree takes 4 to 6 round trips, which is 180 to 300 ms more on a 60 ms link, and 30
  to 50 times the bytes.
- **The safe IBLT costs in proportion to the store:** 0.6 s of the server's CPU to say that nothing
  is new among a million items. Any member could ask for that again and again.
- **The stored IBLT beats the tree as a fallback:** a ninth to a sixteenth of the bytes, 3 round
  trips for 5 or 6, and under a hundredth of the source's CPU. For 1,000 new items it even takes less
  of the source's CPU than the log. But every reader needs its key, so a member can craft ids that
  cancel, and it may not decide "equal". The tree would have to stay for that. It would be a third
  mechanism, of 85 KB a space, for the rare case. It also stops at about 1,500 differences, and gives
  no order, whereas a reader must store an item's needs first. The trial's items had no needs.

## Where what we ship is weak

- The log lists what the reader already holds: 33 KB where the tree needs 118 bytes. It is still one
  round trip, and each item is listed once for each replica.
- The tree is poor at large differences. Finding 1,000 among 5,000 moves 220 KB, more than the 198 KB
  of listing every id. Among a million it takes 12 round trips, because the walk has only one request
  of 256 nodes in flight. Sending a level's requests together is the first thing to try if fallbacks
  turn out to be common.
