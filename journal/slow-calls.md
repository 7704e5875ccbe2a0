# The slowest commands and calls

`timing/run` timed the commands and calls on stores of 1,000 and 1,000,000 changes. The first run had a
load of 55 to 120 on 32 cores, and the last, in [docs/timings.md](../docs/timings.md), 7 to 24. So only CPU
times are compared below, and load inflates even those.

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

## Left as it is

- **The first list of 90,000 documents.** Its profile is flat: 37% merging, 19% committing to SQLite, 13%
  writing the catalog and 10% reading bundles. Adding an index repeats it.
- **Undo, history and past versions** still read the whole history, in 0.3 to 0.4 s.
- **`readAt` of the present heads** could come from the loaded document. That was written and taken out,
  since several tests use it as the replay against which snapshots are checked.
- **A status with 5,000 unacked bundles** reads the whole outbox. One scan of the log now replaces a lookup
  for each entry, but the gain is within the noise: 21 and 27 ms before, and from 11 to 28 ms after. A cache
  would have to follow every write and every failed one, and a stale one could say "saved" falsely.
