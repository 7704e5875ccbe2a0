# What a snapshot's state holds, and when it is read

## The problem

Overwritten fields need 18 KB of state, but telling a covered dependency from a missing one needs every
change's hash: 3.2 MB at 100,000 changes. A new device may fetch under 2% of the history, and a late
merge should take a few milliseconds. According to MEASUREMENTS.md, Loro has one snapshot that is
small and another that merges, and its late merge takes 521 ms.

## Options for the hashes

| Option | Outcome |
| --- | --- |
| Shorten them | Not built. A member can make two changes of their own collide, and devices then disagree. Even 16 bytes leave 1.6 MB. |
| One section sorted by hash | Not built. Every snapshot rewrites all of it, and the first late change decrypts all of it. |
| **Pages of 4,096 depths, named by digest** | Chosen. Old pages do not change, and a fork touches one or two. |

A hash does not tell its page, so a change in a long document spends one byte on a hint. Our first hint
was the page number modulo 16, and a test that counts fetches showed a fork at change 10 reading page
16 before page 0. The first page now has a hint to itself.

A change that follows all heads cannot be a duplicate and has seen everything, so it needs no page.
Proving a dependency missing reads them all: callers should apply changes in causal order.

## Where a late merge spends its time

The 2,000 late keystrokes on `automerge-paper`, by a one-off loop of 4,000 merges under the flight
recorder, on a busy shared VM. Medians, in µs:

| | First change (reads the sections) | The other 1,999 | Read the value | Details section |
| --- | --: | --: | --: | --: |
| Runs put in a tree map on reading (81131a9) | 1,621 | 841 | 132 | 22.5 KB |
| Each run stores its rank by id, and goes straight into an array | 871 | 879 | 136 | 28.8 KB |

We expected hashing and indexing the page to dominate, and it was building the tree map. We took the
6 KB.

The goal for this column is 1.9 ms, half of Yjs's 3.8 ms in MEASUREMENTS.md. Decrypting and hashing
2,000 changes should take about 1.2 ms of that, and this module takes 1.3 to 1.9 ms, so we expect to
miss it. What is left is spread over the run index, UTF-8 decoding and the table of heads.

## What fuzzing found

The fuzzer mutates a root or section, repairs the digests as its author could, and then merges, edits
and snapshots on top. Parsing never broke. Three forgeries were well-formed but contradicted themselves,
and escaped as unchecked exceptions much later:

| Seed | Forgery | Now |
| --- | --- | --- |
| 0 | A key already held a write by the change being applied | Tolerated |
| 1923 | A string that its own text metadata contradicted broke a splice | `SnapshotException` |
| 8762 | A sort found the order of changes inconsistent, as it is if a page's hashes are out of order | The sort no longer trusts that order |
