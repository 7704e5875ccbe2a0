# One schema for a device's private rows

## The problem

The prefixes of a device's private rows were spread over two enums and a dozen classes in three modules. Freeing, erasing a space, erasing a document,
mending a log and two steps of a salvage each listed by hand the rows that they treated. A design review (not our own work) traced a revoked device's edit
becoming permanent to two such lists disagreeing.

## The choice

We first meant to give each row a set of flags, one for each operation. Written side by side, the lists turned out to be nested: what a rebuild of unsealed changes
deletes, a reordered log deletes too, and so on through freeing to erasing. So a row names one event, the mildest that deletes it. With flags one can still declare
a row that goes when the log is reordered but outlasts a freeing, which was the review's bug. With the ladder one cannot.

`PrivateRow` has 87 kinds, each with a prefix, a scope, that event and a repair. No argument has a default, so a new row must answer all four.
It lives in `sync`, the lowest module that only devices have. The two rows that servers share take their prefixes from `core`.

`LazySyncEngine` asserts that each private row written is declared. So every test and every simulated seed checks it, and production pays nothing.
A scan of the store at the end of one test would have missed rows that live for a moment, such as an upload's.

## What we found

- The lists agreed everywhere, so this fixed no bug.
- Deleting everything in pages would be wrong: the rows that say what a freed space lacks must go in the same write as its items. Deleting everything in one
  batch would not be bounded in memory. So caches and documents' rows go in pages, and the rest join the caller's batch.
- Receipts are keyed by item and not by space, so they outlast the erasure of their space. They hold ids and signatures that the host has too, and no content. We left that.
- 0.1.0 wrote a row that nothing reads or deletes now. It is declared, so that its prefix is not used again.

The schema names each repair, but the larger ones stay code in their owners' classes.
