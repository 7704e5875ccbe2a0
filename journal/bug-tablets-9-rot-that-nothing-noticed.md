# Rot in the index, in a key or in the log was never noticed

Status: partly fixed. Rot in the index of a log is mended by salvage, but still goes unnoticed until then.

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

## The index of a log: mended by salvage, but not noticed unasked

Salvage now checks each log's entries, ids and topics against the bodies, and writes the index anew from
the first difference. A scan of the log that comes up short is an error. That also mends the gaps that
[running out of memory](bug-api-1-a-transaction-could-not-abort.md) left.

Tests: `SalvagedWorkTest.anyRowThatABundleAddedToTheIndexIsMadeAgain` and `aGapInTheLogIsFetchedAgain`.

A flipped bit in a topic row's key still hides that bundle from its document until someone salvages. A
checksum in each row does not help, as the row is never visited. Two designs would, and neither was built:

- Checksums of whole pages. SQLite has them only as a VFS extension, which Android's SQLite cannot load.
- A checksum of the key in each row, and a look at both neighbours of every miss and every range. A search
  that one bad key misleads ends beside that key. It costs two more seeks for each miss, on the sync's
  busiest path, and a rewrite of every stored index.
