# The index under a real history

**Problem.** A device cost a node 67 ms at full size, and about 41 in `port-dense.json`, whose history is short. To see what a history adds, 640
devices returned to four nodes that held 52,000 changes for each ship, as at full size. The VM was busy, so everything costs about 1.7 times the roofline's units.
Each column is one profiled run, and the first had 832 devices. The last ran at a load of 65, twice the others', which raised the whole
from 56 to 77 ms. So it shows only that the compactions are gone.

| ms a device | Short history | Real history | With the steps below |
| --- | --: | --: | --: |
| Compactions | 0 | **5.2** | 0 |
| RocksDB's lookups | 3.0 | 4.1 | 5.4 |
| The disk's thread ([paced](paced-fsyncs.md)) | 4.5 | 3.8 | 6.6 |
| Parsing and hashing bundles ([tuned](bundle-parser.md#a-second-pass)) | 4.9 | 4.6 | 5.5 |
| Signatures and keys | 5.0 | 4.7 | 4.5 |
| Unchanged: writing rows | 1.5 | 1.2 | 2.2 |
| Unchanged: reading bodies | 1.0 | 1.1 | 1.1 |

## Compactions

Two of the four nodes happened to flush their twelfth table in the storm. A storm's rows go to every space, so merging a few MB of them rewrote
the whole index, for 1.5 and 1.9 s of CPU.

| Option | Verdict |
| --- | --- |
| A higher trigger | Argued only: the storm would still begin with any number of tables below it, and each slows every lookup. |
| A low priority for those threads | Argued only: they take the database's mutex. |
| **None while a node writes 1 MiB a second or for 10 s after, unless 24 tables wait** | Kept. In a lull the trigger is now 4, so a storm begins with few. |

This saves no work. It moves it to where nobody waits, and a storm that lasts for several minutes pays it after all.

## Looking up what a bundle needs

An upload names about 46 old bundles, and finding them was half of all lookups. Eight uploads for each of 118 spaces, from a cold block cache, in µs an id:

| Tables that await a compaction | One by one | Together (`multiGet`) |
| --- | --- | --- |
| 1 | 9.2, 5.6, 6.1 | 8.9, 4.8, 5.1 |
| 8 | 10.7, 9.8, 11.4 | 8.1, 7.9, 9.2 |
| 20 | 11.9, 17.5, 14.6 | 7.7, 12.5, 10.2 |

It won nine times of nine, so it went in (9d26533). **In the storm it showed no gain:** needs had cost 0.9 times as much as all other lookups, and
now cost 1.2 times. A quarter of that was in the Java binding, outside RocksDB's own call. That is one run, but it was not worth a method
on every engine, and was removed. The binding also gives null for a failed read, so each absent row had to be looked up again.

## Wrong guesses

We expected the first touch of a space to matter: its head, its rights and its filter of snapshots. Together they were 0.7 ms. Document rows were
already put off. Lookups and rows still take about four times the roofline's 0.7 ms, allowing for the load, and no one caller stands out but the needs.
