# Running out of memory spoiled a device's store

Status: fixed.

Found by the tester of the local API. The figures in the first section are that tester's.

## How it showed

In a heap of 128 MB, slow callers filled the heap while another saved documents, or while a background
sync downloaded. Afterwards every sync failed with "this device's copy of item ... is damaged", and 15 to
51 confirmed documents never left the device. Or every list failed with "the log of space ... lacks entry
17". Salvage found nothing. Both scripts showed it again before the fix.

## Cause

A device had transactions that could commit but not abort. `Core.transact` dropped its caches after a
`StoreException`, and relied on SQLite having rolled back by itself. Any other throw left the call's writes
in `BufferedEngine` or in SQLite's open transaction, and left `SpaceStore`'s end of the log ahead of its
rows. The next call committed that. [Half an import](office-1-half-an-import.md) and
[an edit in a listener](tablets-13-an-edit-in-a-listener.md) come from the same gap.

## Fix

- `Engine.rollback` goes through every wrapper. It only clears maps and sets flags, so it works with no
  heap left. SQLite's `ROLLBACK` runs at the engine's next use, and is tried until it has worked. Before,
  a `BEGIN` that failed after a failure would have left the connection committing each row by itself.
- `Transactions` aborts on any `Error` or `StoreException`, and on any other throw that leaves a durable
  write unsynced. It then reloads every cache before the next call.
- `LazySyncEngine` refuses to write or sync after a failure until it is rolled back. Several callers catch
  exceptions inside a transaction, and now none of them can commit what is left.
- A salvage that fails rolls back. Closing its store used to commit the half.

Two things must outlive a refusal. A read that finds damage marks it and then throws, and without the mark
no sync would repair it. The marks are listed before the rollback and made again after it. Replaying their
batches was considered and dropped, since a mark's rows name positions that the rollback may have undone.
And a refusal that wrote only recomputable rows is not rolled back. Otherwise each "too large" would
throw away the note that says so, and each patch that does not apply would empty every cache.

A store that is already spoiled has a gap in its log, or a bundle without its body. Its errors now name
salvage, which [writes the index anew](tablets-9-rot-that-nothing-noticed.md) and
[gives up what cannot be read](tablets-2-a-damaged-unsent-bundle.md).

## What went wrong on the way

`JsonLinesTest` failed at first. An import whose disk filled had kept the documents before the refused one
only because nothing rolled back. `Importer` now ends its transaction when room runs out.

## Cost

Nothing is added to a call that succeeds, but for a few comparisons. A failed write costs the caches, and
the recomputable rows since the last fsync, as a crash would.

Calls that commit in steps by design still do: freeing, a change of passphrase, an import of many
documents, and reading a file. Running them again finishes them.

## Test

`FailedCallTest` runs 19 calls of a real `Device`. It fails the k-th read, write or fsync of each, for
every k, by an I/O error and by an `OutOfMemoryError`. A write fails half way through its batch. It then
compares all that a user can see: at once, after more work, and after a close or a power cut. On 0.2.0, 18
of the 19 calls fail it.
