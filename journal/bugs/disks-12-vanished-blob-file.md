# A vanished blob file of 0.1.0 was never repaired

Status: fixed.

The tester of server disks wrote with 0.1.0, upgraded, and deleted one `.blob` file. Each read of a body in it made the node log
"the store failed, and will be reopened", with advice about disk room. My run of that script counted 12 reopenings, and no repair.

`RocksEngine.isDamage` knew only a failed checksum and a failed `pread`. A file that will not open is rightly no damage, since the
process may be out of descriptors. But a file that is gone is, as it already was for segments. `RocksEngine.blob` now says so, and the
bodies are fetched again. The match is on `.blob: No such file`, so that a missing table of the index still fails the store.

The case is matched by its message, as "While pread" is. The test deletes
a real file, and so would notice a change of wording: `BlobStoreTest.aBlobFileThatIsGoneDamagesOnlyItsBodies`. The fix costs nothing.
