# Long documents

These figures show how quickly a document with a long history opens and merges, with the help of [snapshots](../../docs/internals/snapshots.md).

## Opening a long document

```sh
blindrelay bench fetch --json --changes 100000
```

One writer overwrites 500 fields, and three server processes run on the same machine. A fetch runs from
a new device's invite to the value, in a warm process: the median of nine devices, after five. Its
bytes include up to 30 members' grants. The load is one read from a device's own store.
Each figure is the middle one of three runs at 21608461, on four cores of an AMD EPYC VM with Java 17. Other benchmarks shared its disk, but not those cores.

| Changes | History | Fetch | Fetch with 900 later changes | Load |
| --: | --: | --- | --- | --- |
| 100,000 | 5.0 MB | 38 ms, 36 KB (0.7%) | 45 ms, 90 KB (1.8%) | 1.4 ms, no change decrypted |
| 1,000,000 | 50 MB | 34 ms, 65 KB (0.13%) | 32 ms, 119 KB (0.24%) | 1.1 ms, no change decrypted |

A snapshot is replaced a few hundred changes after it falls 1,000 behind. At 100,000 changes, a fetch
just before that can move over 2% of the history.

## Beside other CRDTs

```sh
blindrelay bench history --json --trace traces/automerge-paper.json.gz
```

*Fields* is 100,000 writes by 20 writers to 500 keys, in 94,951 bundles. *Text* is 100,000 keystrokes,
in 12. *Load* reads the value from a published snapshot in memory, *merge* adds 2,000 changes that
forked half way, and *apply* replays everything. We decrypt and hash. The peers (Automerge 3.5, Loro
1.20 and Yjs 13.6, on Node) do the same jobs without encryption, just before each run of ours.

Times are in ms, for two runs on an idle 32-core AMD EPYC VM with Java 17. They were taken before release 0.1.0. Each is a median of three, for us after 1.5 s of warm-up. The aim is half
the best peer's time, and **three columns miss it**.

| | Fields: load | merge | apply | Text: load | merge | apply |
| --- | --: | --: | --: | --: | --: | --: |
| blindrelay | 0.31, 0.30 | 4.2, 3.3 | 244, 226 | 0.11, 0.11 | 3.6, 6.5 | 132, 146 |
| Best peer | Loro | Yjs | Yjs | Loro | Yjs | Yjs |
| Its time | 3.2, 3.7 | 35, 49 | 356, 362 | 0.49, 0.63 | 6.7, 6.9 | 214, 200 |
| Ratio | 0.10, 0.08 | 0.12, 0.07 | **0.69, 0.62** | 0.23, 0.18 | **0.54, 0.94** | **0.62, 0.73** |
| blindrelay in a fresh JVM | 234, 191 | 118, 115 | 929, 820 | 194, 178 | 148, 146 | 772, 718 |

| | Checking signatures once, on receipt | Snapshot | Of which a load reads |
| --- | --: | --: | --: |
| Fields | 9,235, 9,022 ms | 3.3 MB | 21 KB |
| Text | 47, 57 ms | 3.3 MB | 59 KB |

Nearly all of a snapshot is the ids of its changes, so the text's is over 20 times the size of any
peer's.

## The merge alone

This times the `merge` module, with no decryption or change hashing. Times are medians of five warm runs, in ms,
on one thread. Each is the middle one of three processes, which differed by up to a factor of two, at the commit and on the machine of the first table.
*Merge* adds 2,000 changes that forked half way to a freshly loaded snapshot.

| History | Load | Merge | Apply all | Make snapshot | Root | All sections too | Plaintext a change |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 100,000 field edits, 20 writers, 500 keys | 0.24 | 1.1 | 53 | 14 | 18 KB | 3.3 MB | 32.0 B |
| The same with 1,000,000 | 0.19 | 4.1 | 417 | 145 | 25 KB | 33 MB | 32.0 B |
| 100,000 keystrokes of `automerge-paper` | 0.03 | 2.8 | 50 | 21 | 57 KB | 3.4 MB | 7.8 B |
| 100,000 edits in the port workloads' mix | 1.7 | 18 | 164 | 37 | 1.2 MB | 5.3 MB | 54.5 B |
| 2,000 offline authors, 22,000 such edits | 0.53 |  | 95 | 30 | 370 KB | 1.4 MB | 55.1 B |
| 8,000 offline authors, 82,000 such edits | 1.9 |  | 1,230 | 137 | 1.4 MB | 5.1 MB | 54.9 B |

```sh
mvn -q -pl device/merge -am test-compile
r=~/.m2/repository
java -Xms4g -XX:+AlwaysPreTouch -Dblindrelay.root=. \
  -cp device/merge/target/classes:device/merge/target/test-classes:core/format/target/classes:$r/com/google/code/gson/gson/2.15.0/gson-2.15.0.jar:$r/org/bouncycastle/bcprov-jdk18on/1.87/bcprov-jdk18on-1.87.jar \
  org.blindrelay.merge.MergeBenchmark
```
