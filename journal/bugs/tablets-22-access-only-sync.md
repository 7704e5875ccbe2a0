# TABLETS-22: an access-only sync counted as complete for freeing and for files

Status: fixed.

The tester of tablets found it. After an edit and `sync --access-only`, a file held no change and the space could be freed, though no
replica had listed the edit.

Any completed round took all acked entries out of the outbox, whatever it had read. A second place did the same after sending
snapshots. Now bundles leave only after a round that read documents. They are saved from their ack on, as before. The cost is that
each access-only sync offers their ids again until a whole sync has run. See also [record-5](record-5-one-copy-called-saved.md).

`SavedStoriesTest.anAccessOnlySyncSavesWorkButDoesNotCoverIt` fails at f9c3d0b0.
