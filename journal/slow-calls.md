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

## Long reports and bulk work

A study of a32073fe (its figures are not my own) found the gaps below. Mine are the calling thread's CPU unless they say otherwise, on four cores of a
machine at a load of 60 to 100.

### The first list was quadratic in unacked bundles

Each step of indexing read the whole outbox again. It now takes a new view only if the space has been written to. With 20,000 bundles, the study's 9.0 s
became 0.56 s of wall time.

### Conflicts after an edit

The report has 100,000 changes by 20 authors, a value of 1.2 MB whose text has no full stop, and 783 conflicts. The study had 1.1 to 2.5 s for
reading it through the local API after an edit of another field, and 1.0 to 1.6 s for listing it.

| Change | Gain by itself |
| --- | --- |
| Keep a text's review until the text changes | `conflicts()` from 4.6 s to 120 ms |
| Keep each text conflict's values and id; put only ids in the catalog's digest | Not measured alone |
| Keep what the walk found under each top-level key. Looking for copies among a list's rows was 37% of a call. | Listing from about 150 ms of wall time to 54, and reading from about 265 to 116 |

Reading misses its goal of 100 ms: the answer has 13 MB, since each outcome of a text conflict is the whole text. With a line end after each insertion it has 20 MB, and
takes 225 ms. Sending only the passages would change the API, and was not done.

**Still slow.** All this helps only while the text is untouched. The first listing of its conflicts in a process takes 5 to 12 s. A first read that must
replay the history examines about 1,000 merges of 20 branches each:

| Step | Without stops | With lines |
| --- | --: | --: |
| At first | Not run; 2.1 s at a tenth of the size | |
| Find a change's line by a table (the search was 70% of it), and stop comparing a stopless passage at the second changed side | 85 s | 47 s |
| Ask the branches about a sentence end only where they may differ | Not run | 35 s, with the same conflicts |

Most of what is left is asking whether a version has a change. Each merge examines again nearly all that the merge before it did.

### Bulk work

100,000 reports, three runs side by side with f9c3d0b0, in seconds:

| | f9c3d0b0 | Now | Ratio | The study's ratio |
| --- | --- | --- | --: | --: |
| Import | 10.4, 10.8, 10.6 | 13.4, 13.3, 13.7 | 1.27 | 1.6 |
| First list | 6.9, 6.8, 6.8 | 8.2, 8.3, 8.2 | 1.21 | 1.7 |
| Export | 5.8, 5.8, 5.7 | 4.4, 4.5, 4.0 | 0.75 | 1.4 |

Two changes did it. Their ratios are from single runs at half the size, in the same order. Before them they were 1.43, 1.40 and 1.31.

| Change | Ratios after it |
| --- | --- |
| Remember that a space has no row of some kind, and look up no document in a first pass | 1.43, 1.42, 1.13 |
| Read the rows by topic in one scan, once searches have cost as much | 1.29, 1.17, 0.92 |

Remembering only the last topic asked for, which the first row includes, showed no gain and was dropped. Half of the first list is now writing rows, each with its mirror and its check for a
rotten key. Those guard against damage, and stay.

## Bulk work again, and the smaller gaps

On a quiet machine, three alternating runs of 100,000 reports, in wall seconds:

| | f9c3d0b0 | With the first three changes below |
| --- | --- | --- |
| Import | 6.4, 6.6, 8.3 | 8.1, 8.2, 10.5 |
| First list | 4.5, 4.2, 4.8 | 5.2, 5.5, 6.0 |
| Export | 3.9, 3.9, 4.5 | 4.0, 3.9, 3.5 |

| Change | Gain |
| --- | --- |
| Commit 1,024 documents at once, not 256 | None that showed, and taken out. A profile that had lost most of its Java samples had made commits look like half of the time; they are a tenth. |
| Keep 16 MB of an import's names in the heap; look for no attachments in a space that has none | Not measured apart, and small |
| Drop each new document from the cache once it is imported; derive its id from its name once less | Import went from 7.9 to 5.8 s in single runs. The collector had been copying the cache. |
| Steps of 2,048 documents in the first list; not counting rewritten rows against the write buffer | None in one run. Not kept. |

The final code was run only on a busy machine (load 36), alternating. Import took 8.2, 7.9 and 8.2 s against 8.4, 8.3 and 7.5, with about 1.1 times the caller's CPU.
The first list took 5.6, 4.9 and 6.4 against 5.8, 5.3 and 4.6, and export 3.3, 3.5 and 3.9 against 4.3, 4.3 and 4.2. So import is about level, and the first list should
still be taken as 1.2 times slower. It makes six SQLite statements for each document, which are two fifths of its time. Packing small entries into pages would spare half of them.

After an edit of the long report, on the quiet machine, the last five of 15 reads through the local API took 60 to 84 ms in one process and 77 to 87 in another, for an answer of 8.2 MB. Listing took 26 to 45.
The first five took 106 to 196, after a first of 4 to 5.5 s. A third process took 330 to 380 ms, and 100 to 120 to list, for a reason that we did not find.
Nothing was changed for this: half of a read is printing the conflicts' texts.

| Gap, in single runs on the busy machine | Before | After |
| --- | --: | --: |
| In a heap of 256 MB, a cell's edit after a look at a small report. The large document is now held softly. | 73 ms | 0.6 ms |
| A long document's read after the removal of a member who wrote nothing. A state with nothing held stays good while no bundle of it is held. | 547 ms | 73 ms |

`put` already returned at once for an equal list. A page of history still reads all of it (0.4 to 0.7 s), since its answer has the total and the tips. The hashes of a list's ids were not touched.

## Figures that had outlived three releases

Several tables in the manual dated from before 0.1.0. They were taken again at 21608461, as the middle one of three runs on an otherwise idle machine.
Most old ones came from a busy machine, and the cores differ, so only the bytes compare directly.

| Figure | Before 0.1.0 | At 21608461 |
| --- | --: | --: |
| The slowest query's median, on 100,000 documents | 6.5 ms | 3.5 ms |
| Fetching a document of 100,000 changes | 90 ms, 51 KB | 38 ms, 36 KB |
| Applying 100,000 field edits | 37 ms | 53 ms (36 to 66) |
| Removing one member of 40,000 | 5.4 s | 6.6 s |
| Granting 40,000 | 8.6 s | 11.4 s |
| A member's sync with nothing to do | 3,329 B | 4,159 B |

In one run of three, a member's first sync of that space moved 6.1 MB instead of 3.2. The cause was not sought.
`ApiBenchmark` no longer ran to its end, since it undid an edit that was in conflict. It now undoes first.

## Seven changes that waited

These were built in 14aec509, and reverted until they had been tested. All are in now.
The figures are single runs on four cores of a busy one.

| Change | What was seen |
| --- | --- |
| Keep a catalog's entries of up to 256 bytes in its B+ tree, in place of a row each | With the next change, the first list of 100,000 reports went from 1.17 to 0.96 times that of f9c3d0b0, and a new device's from 1.26 to 1.04. |
| Derive keys with the platform's HMAC | Deriving fell from 7% of an import's samples to 1%. Import went from 1.10 to 0.91 in wall time, and from 1.21 to 1.01 in the caller's CPU. Export stayed at 0.75. |
| Multiply a list's ids by an odd constant before they are hashed | Not measured alone |
| Gather a reply in pieces, in place of a growing string | With the last change, the long report's first five reads after an edit went from between 128 and 184 ms to between 82 and 158. |
| Index a document's findings by place, since each guessed row searched them all | Between 106 and 145 ms. Guessed rows stayed at about 30% of the finder, so the search was a wrong guess. |
| Name each author of a document's conflicts once | It was 12% of building the answer. Not timed. |
| Answer `readAt` of the present heads from the loaded document, while tests replay through `readVersions` | Not timed |

A third of the first list is then the rows from a document's id to its number, whose keys are random.
A page of history takes 0.3 to 1 s: 31% describes changes that are not on the page, 25% decrypts, 13% reads bundles and 11% orders. Only a kept total and tips would end that.

The review found one fault. The shortcut in `readAt` threw for a document with a damaged bundle, whose other versions must stay readable, and the test of that had been
changed to avoid it. The shortcut now applies only where every stored change is in effect, and that test is as it was.

## Reading the long report in under 100 ms

With the seven changes, the first five reads took 74 to 128 ms on the busy machine. Of a read's 82 ms, 30 went to finding conflicts, 22 to printing, 10 to sending,
8 to the value and 9 to scans of the outbox. Unless they say otherwise, the figures below are from four cores of that machine, at a load of 50 to 150.

| Change | Gain by itself |
| --- | --- |
| Keep the conflicts under each top-level key until an operation goes there | Finding them from 30 ms to 7, and the five reads to between 41 and 91 |
| Huge pages for the app and a device's commands. A young generation of 1.7 GB made every answer fault its pages in. | Side by side on a quiet machine, over three runs: reads from between 55 and 100 ms to between 46 and 73, and the command's first list from 3.1 s to 2.5. It costs memory: `status` peaks at 170 MB, not 139. |
| Keep a hash of each row's likeness, and print only the rows that share one | Removing a row of 20,000 from about 120 ms of CPU to between 7 and 16, and one of the long report from 65 to 84 ms to 26 to 28. These include the mixing of ids. |
| Pass over rows that are plain values | `conflicts()` after a cell's edit from 27 and 118 ms to 17 and 84, in two pairs of runs |
| Work out each version of a disputed text once, and copy it by runs | `conflicts()` after a key from 296 and 312 ms to 225 and 273 |
| Work out a dispute's merge once | It was 28% of such a read's samples, and then 8%. Timing showed no gain. |
| A young generation of 128 MB | None above the noise. Not kept. |

Removing a row was the worst gap that the new timings found in an everyday call: each removal printed every row of its list twice, to look for copies.

The kept conflicts serve only readers. A choice or an undo finds them anew, so no stored byte can depend on them. Nor are they kept once an edit has been held, since a change
under one key can then alter the conflicts under another. To check all this, 6,000 new stories of `FiguresTest` and `AtSeaTest` ran on the old merge and the new, and 3,000 again
after the last two changes to it. Sums of the hashes of every change, snapshot and listing were equal.

**Still slow.** A key in the disputed text costs the next read 250 to 550 ms. That text is one sentence of 700 KB, and each of its outcomes is built anew; only an incremental review would end that.
A new row has its whole list examined again. In a table of 20,000 rows that has met a shipmate's edits, a list after an edit takes 115 to 170 ms, against the study's 47 for 0.2.0,
and a `put` with one cell changed 0.4 to 0.5 s. Revoking one person of 40,000 takes 11 s, and was not profiled.

## A page of history

A kept list of revisions would have helped only the second page, and could go stale with each receipt, renaming or hold. So nothing is kept. The loaded document already has the
change graph, which gives the total, the tips and the order with no change decrypted. The page's changes are then sought backwards from the end of the log, along with those from which they take their times.
Through the local API, a page of the long report went from between 0.3 and 1.4 s to 98 ms at first, and then about 40. Most of that is sorting the graph.
Held tips and unreadable bundles are not in the graph, so such a history is still read whole.

## Bulk work against 0.2.0

| Change | Gain by itself |
| --- | --- |
| Keep one reader for a pass of the catalog. Each step's new one scanned for attachments, which flushed the write buffer. | With the next change, the first lists went from 1,860 samples of the caller to 1,271 |
| Make no cipher, and no second empty state, for each document | They were 14% of a short document's merge, and 4% of an import |
| Commit 1,024 imported documents at once, which had shown nothing before | 8.5 and 7.9 s against 9.0 and 9.0 |
| Sort a large batch's rows by key ("Try sorting a large batch's rows by key", and reverted) | The first list seemed to gain 12% on the busy machine. On the quiet one it took 5.1 s against 4.9. |

**The comparison on the quiet machine was spoiled.** To save time, three long reports were being made on its other cores while the new code ran, and nothing while 0.2.0 did.

| The library's seconds there | New, beside that load | 0.2.0, without it |
| --- | --- | --- |
| Import | 8.6, 8.3, 7.2 | 6.3, 6.7, 6.8 |
| First list | 4.9, 4.9, 5.3 | 3.9, 4.0, 4.2 |
| Export | 3.4, 2.9, 3.4 | 3.6, 4.0, 4.1 |

[The manual](measurements/timings.md#import-first-list-and-export) has a comparison under equal loads.
In it, the command took 0.73, 0.87 and 0.92 of 0.2.0's time. Three alternating runs on the busy machine had given the library 0.90, 0.87 and 0.69.
