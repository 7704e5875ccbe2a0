# Rot in the index, in a key or in the log was never noticed

Status: fixed.

Found by the tester of tablets, who flipped one bit in each of three places. Each time the device showed an
older value, said that everything was saved, and salvage found nothing or was not asked for.

## SQLite's log: fixed

SQLite takes a frame with a bad checksum for the end of the log, and opening then emptied it. But a power cut
can tear only the last commit. `LogFile` reads on past a bad frame, and if it finds one commit chained to
another, the first had been fsynced and the frame is rot. Opening is then refused, and salvage cuts the log
there and says so. Accepting the bad frame, to save the later edits, was rejected: the flipped bit could be
its page number. Rot in the very last commit cannot be told from a power cut by anything in the log.

Test: `LogFileTest.rotIsReportedAnywhereButInTheLastCommitWhichAPowerCutMayTear`.

## The key of a page of unsealed edits: fixed

A row whose key has changed is simply absent. The pages' head now counts them, and a first page without a
head is damage too. Cost: the head is written once for each page, not once for each bundle.

Test: `SalvageTest.aPageOrItsHeadThatHasVanishedIsNoticed`.

## The index of a log: fixed

Salvage now checks each log's entries, ids and topics against the bodies, and writes the index anew from
the first difference. A scan of the log that comes up short is an error. That also mends the gaps that
[running out of memory](api-1-a-transaction-could-not-abort.md) left.

Tests: `SalvagedWorkTest.anyRowThatABundleAddedToTheIndexIsMadeAgain` and `aGapInTheLogIsFetchedAgain`.

That left a flipped bit in a topic row's key, which hid a bundle from its document until someone salvaged. A checksum in each row does not help, as the row is never
visited. I meant to store only topic rows twice, and first wrote `RottenKeyTest`, which flips bits in every key and in every value of the index. It failed at once, with an
`IndexOutOfBoundsException` from a log that had become too short. So the fix is one rule for all rows.

`MirroredEngine` gives each row of the index a second copy with a checksum, and reads the sound one. A private row's mirror holds only its key, so that a row which has vanished counts as damaged, and
salvage deals with it. Older stores get their mirrors at their first opening with room.

Rejected: checksums of whole pages, which SQLite has only as an extension that Android cannot load; and looking at the neighbours of every miss, which only notices. SQLite may
not find a row whose key is out of order, so no salvage could delete it, and the alarm would never end.

Cost: the index is twice as large, and is written and scanned twice. Damage to both copies of a row is not noticed, nor is rot in SQLite's own page headers that SQLite itself passes over.

Tests: `RottenKeyTest`, and `MirroredEngineTest` against a plain engine. `SalvagedWorkTest` now takes away both copies of a row, or it would have nothing to salvage.
