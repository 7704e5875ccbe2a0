# Indexes, search and the change feed

## The problem

`doc list` decrypted and merged every document, and nothing else could find one. We needed filters,
sorting, counts and prefix search in under 20 ms on 100,000 documents, on Android API 26, with nothing
readable on disk, no stale answer after any crash, and no work during a port sync.

## Where the index lives

The device's store encrypts values but not keys, so an index cannot simply be rows sorted by term.

| Option | Outcome |
| --- | --- |
| Lucene over an encrypting `Directory` | Not built. Lucene's issues 13078 (9.9 calls `Runtime.version`) and 12450 (7.3 needs `ClassValue`) show it failing on Android. |
| Rows keyed by a keyed hash of the term | Not built. No ranges, order or prefixes, and the file shows how often each term occurs. |
| A second, encrypted SQLite with FTS5 | Measured, in a55320d. `io.github.willena:sqlite-jdbc` 3.40.1.0 ships Android libraries. |
| **A B+ tree whose pages are encrypted rows of the store** | Chosen. |

Both ran the queries of `bench query` on the same 100,000 documents with a 32 MB cache, each giving 50
rows and a total. Medians in ms, from single runs minutes apart on a 32-core VM at load 25 to 85, so
read them to a factor of two. SQLite's searches are the better of two plans, chosen afterwards.

| | SQLite, an index a field | SQLite, also one for each query | Ours |
| --- | --: | --: | --: |
| One vessel, latest first | 5.3 | 0.9 | 2.8 |
| Open and due, two sort keys | 265 | 2.9 | 3.1 |
| Count by vessel, of one severity | 629 | 1.2 | 3.9 |
| A common word, by date | 41 | 28 | 1.8 |
| Any word | 1.2 | 0.7 | 1.6 |
| One letter | 121 | 140 | 3.3 |
| A word and a prefix | 10 | 6.4 | 4.7 |
| Building, s | 15 | 36 | 21 |
| On disk, MB | 70 | 85 | 144 |

SQLite is faster where a compound index fits the query, and takes half the room. Its build time leaves out
decrypting and merging the documents, which ours includes. But a list screen mixes filters freely, and
search-as-you-type starts with one letter; both missed the goal by far. FTS5's prefix indexes might mend
the second, and were not tried. It would also have replaced the SQLite driver with a fork, needed its own
encoding for exact numbers, and been a second file to keep in step with crashes, backups and erasure.

What ours costs is about 500 lines of tree and postings, and the room. Most of that is each document's entry, which
holds its terms and a copy of its value. The copy saves opening 50 bundles for a page. The terms could be
worked out again from it, but a newer Unicode might split the text differently and leave postings behind.

## Postings by block

Keys are (block of 4,096 documents, index, value), with the block first. Sorted by term first, each batch
of a build would rewrite pages all over the tree; this way it touches one block's. A lookup pays 25 seeks
at 100,000 documents, and that grows with the space. Filters are bit sets, so there is no planner. A sort
walks the first key's index, and breaks only the ties that reach the page.

## Never stale, and nothing on the sync's path

The obvious design marks a document dirty whenever something touches it. That is a write for each document
during a sync, and every cause needs its hook: edits, pushes, peers, removals, admissions, late keys, repairs,
acks, a host's loss. One forgotten hook is a wrong answer for good.

Instead the catalog stores the `LogView` that it last saw: the end of the log, the sets of unsaved, held
and damaged positions, the missing keys, the last unsealed change and the previews. Before an answer it
takes a new view, and examines the documents of the positions that differ. Code that came later, such as
freeing a space, needed no hook. The price is reading the outbox after each write: with 5,000 unacked
bundles, a query after an edit took 56 ms, and 25 once a step no longer took the view twice.

A feed token is a place and the random id of the run that gave it out, since a restored backup gives out
the same places again. Steps need no fsync, but handing out a token does.

"Saved" needs more than an empty outbox, because a push comes from one replica. It uses the mark that a
sync leaves when two replicas have listed everything.

## Checks

`QueryModelTest` compares queries, pages, counts and a mirror kept from the feed with brute force, under
edits, cut syncs, removals, admissions, acks, damage, index changes, crashes and restores. 300 seeds passed.
Eight planted faults were each caught: ignoring a change in the held, unsaved or damaged set; ignoring a
late key; no fsync before a token; no run id; no new round; and listing a document whose edits are all held.

That last one was real, and older than the catalog: a held change still names its document, so `doc list`
showed names that `doc get` refused. The model missed it at first, since it created every document up front.
The salvage test found it.
