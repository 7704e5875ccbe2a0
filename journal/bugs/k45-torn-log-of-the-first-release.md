# A log that 0.1.0 left torn could open with a gap

Status: fixed.

The project's own journal had it ([the segment log](../segment-log.md)), and no script showed it. 0.1.0 kept its log in RocksDB, which passes over a page of zeros and replays what
follows. A filter stopped that, and was removed with RocksDB's log, though the first opening after an upgrade still replays one. The replica could keep a cursor past items that it lacked.

Two fixes were proposed: drop the cursors, or put the filter back. Dropping cursors alone would leave a space whose log has lost entries in its middle. So `GapFilter` is back as
it was; it sees no record in a store of a later version. For a store that 0.2.0 has already opened with a gap, [no old cursor is trusted](disks-9-lost-index-passes-for-whole-store.md).
If the gap took rows from the middle of a space's log, that node logs `cannot use the store` when it reads them, and must be rebuilt.

It costs a listing of the directory at each opening. Test: `BlobStoreTest.anOldLogWithAPageThatWasNeverWrittenOpensWithNothingAfterIt`.
