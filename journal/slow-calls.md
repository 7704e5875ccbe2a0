# The slowest commands and calls

`timing/run` timed the commands and calls on stores of 1,000 and 1,000,000 changes. The first run had a
load of 55 to 120 on 32 cores, and the next 7 to 24. So only CPU
times are compared in this table, and load inflates even those.

| On a document of 100,000 keystrokes | Before | After | Cause |
| --- | --: | --: | --- |
| `VerifiedHistory.read` | 7,746 ms | 946 ms | It checked a bundle's signature again for each of its changes. |
| `doc verify` | 20.0 s | 10.3 s | The same, in a fresh JVM. It takes 4.0 s of wall time. |
| `canUndo` and `canRedo` after an edit | 595 ms | 0.2 ms | Each read the whole history, and an app asks after every keystroke. |

## Starting a command

A log of class loading showed the argument parser taking about 0.75 s of a `doc get` of 1.95 s, under load.
Its classes are missing from the JVM's archive, and it built every `doc` subcommand to run one. Now only the
one asked for is built, and SQLite and the cipher load on another thread while the keys are unlocked.

| Mean of five, load about 80 | Wall before | after | CPU before | after |
| --- | --: | --: | --: | --: |
| `--help` | 2.31 s | 1.33 s | 2.53 s | 2.01 s |
| `status` | 1.69 s | 1.39 s | 1.58 s | 1.53 s |
| `doc get` | 1.44 s | 1.26 s | 1.91 s | 1.94 s |

That was less than the log promised: wall time fell, and the CPU of everyday commands did not.

Stopping at the quick compiler was tried again, on `doc get` at a load of 12. It was not taken: it gains
wall time only on one core, and the same commands also do the long jobs, which were not measured with it.

| Cores | Wall, default | quick only | CPU, default | quick only |
| --: | --: | --: | --: | --: |
| 1 | 1.23 s | 0.95 s | 1.23 s | 0.94 s |
| 2 | 0.78 s | 0.78 s | 1.34 s | 1.04 s |
| 32 | 0.61 s | 0.64 s | 1.61 s | 1.15 s |

A static archive of classes, which cannot take the parser's either, and a young generation of 16 to 128 MB
changed nothing that 5 to 15 alternating runs could show.

## Indexing and undo

Commit 5a1904b against 7c55776, alternating, on the large store and six shared cores at a load of 13 to 23.
Each cell is the median of three or five runs in seconds, with CPU time in brackets.

| Command | Before | After |
| --- | --: | --: |
| The first `doc list` | 13.0 (23.5) | 8.3 (25.5) |
| A second `index add`, of text | 14.4 (25.0) | 4.3 (10.1) |
| `doc undo` of the long document | 2.41 (5.7) | 0.84 (1.9) |
| `doc history` of it | 2.23 (5.1) | 1.90 (4.6) |
| `doc get` of it, with no snapshot | 1.91 (4.7) | 1.88 (4.6) |

- **The first list** had a flat profile: half merging, and a seventh committing. Each step of 512 documents
  wrote rows under random ids, so each fsync rewrote much of SQLite's index; now 16 steps share one. Other
  cores merge the short documents. A parallel stream after each step's reads took 8.6 s in one profiled run, and
  handing out the work during the reads 8.5 s. The second stayed, since a busy pool cannot hold it up.
  It is sooner but no cheaper: about 30% of the CPU is the JVM's compiler. The caller's thread is now the limit,
  with five SQLite statements for each document.
- **A further index** takes its terms from the values that the catalog already keeps.
- **The app** merged everything twice at its first start: its event stream built the catalog before the page
  had declared its indexes. Only the progress bar showed that, by filling twice.
- **Undo** starts from the snapshot; see [undo-by-a-second-merge.md](undo-by-a-second-merge.md).

Decrypting one long document on several cores was built and dropped uncommitted. With the cores busy (load 40
to 70), a first read took 1.71 s (4.6) against 1.56 s (3.8), and `doc history` 2.71 s (5.7) against 2.55 s
(4.8). It was not tried on idle cores.

## Left as it is

- **History and past versions** read the whole history. `doc history` prints 100,000 lines for the long document.
- **`readAt` of the present heads** could come from the loaded document. That was written and taken out,
  since several tests use it as the replay against which snapshots are checked.
- **A status with 5,000 unacked bundles** reads the whole outbox. One scan of the log now replaces a lookup
  for each entry, but the gain is within the noise: 21 and 27 ms before, and from 11 to 28 ms after. A cache
  would have to follow every write and every failed one, and a stale one could say "saved" falsely.
