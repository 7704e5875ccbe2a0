# The speed of queries and of the local API

[Timings](timings.md) has the commands, the library's other calls, and the local API's pages of history and newer features.

## Queries

```sh
blindrelay bench query
```

The store has 100,000 reports of six fields and 40 words, with four field indexes and a text index. Each query returns
50 whole documents and an exact total, and is checked against brute force. Times are in ms, for 100 queries after 100.
Each is the middle one of three runs, but for the worst. They were taken at 21608461, on four cores of an AMD EPYC VM with Java 17. Other benchmarks shared its disk, but not those cores. No tablet was measured.

| Query | Median | p95 | Worst |
| --- | --: | --: | --: |
| One vessel, latest first | 2.7 | 3.5 | 4.7 |
| Open and due before a date, by severity then date | 3.5 | 5.2 | 10 |
| Count by vessel, of one severity | 2.2 | 3.1 | 4.2 |
| Search for one of the 10 commonest words, by date | 1.5 | 2.2 | 2.6 |
| Search for any word | 2.0 | 3.7 | 5.2 |
| Search for one letter | 3.0 | 5.8 | 7.2 |
| Search for a word and a prefix | 2.7 | 3.6 | 7.0 |
| Search just after an edit | 2.6 | 3.7 | 6.5 |

Reopening the device and running one query takes 12 ms, and listing every name 67 ms. Importing the
documents takes 11 to 28 s, and indexing them once 14 s.

The documents take 51 MB and their indexes 159 MB, since a space with an index also keeps each document's
terms and, up to 16 K characters, a copy of its value. `status()`, and the first query after a write, also
read the space's upload queue; see [timings](timings.md).

## The local API

These are medians of 21 calls in ms, from a Java client, with fsync on and syncing off. They were taken like those above, but for the last six rows.
Those are one run on four cores of a busy machine, where differences of tens of ms are noise.

*Small* is 100 reports of 10 changes and one of 1,000 keystrokes. *Large* is a million changes: 90,000
reports and one of 100,000 keystrokes. Calls on a document use the long one, except `PUT`.

| Call | Small | Large |
| --- | --: | --: |
| Status | 5.5 | 8.9 |
| The first event | 5.0 | 4.9 |
| Query: 50 rows by date | 8.1 | 4.8 |
| Query: a search | 2.4 | 6.9 |
| Count by date | 2.0 | 4.4 |
| Changes | 2.2 | 1.6 |
| Declare an index that exists | 3.2 | 2.7 |
| Get | 2.1 | 4.1 |
| Put | 3.3 | 5.4 |
| Edit | 3.8 | 2.7 |
| Edit, with a `seen` that has been overtaken | 9.0 | 28 |
| Delete and restore | 17 | 8 |
| Attach 3 MB | 51 | 58 |
| Download 3 MB | 87 | 21 |
| Undo | 27 | 15 |
| Redo | 20 | 21 |
| A past version | 7 | 236 |

The last reads the document's whole history, as does an undo or a `seen` that reaches back before the
document's local snapshot. The first query after an index is declared waits for it to be built: a further 8 s
for the large store, once.

```sh
mvn -q -pl device/app -am test -Dtest=ApiBenchmark                                      # small
mvn -q -pl device/app -am test -Dtest=ApiBenchmark -Dreports=90000 -Dkeystrokes=100000  # large
```
