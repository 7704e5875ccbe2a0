# brink-7: one far reader ran nodes out of memory

**Found** by the tester of the system's limits, with `brink-7-one-slow-reader-in-a-photo-storm-crashes-the-nodes.py`. Sixteen tablets uploaded small photos while a reader at a round trip of 3 s held a lease. Two or three nodes with 256 MB died at once.

**Cause.** A replica answers `Stored` at once, which frees the uploader's window, and sends the receipt when the lease ends. The task that waited was a method of `Writes`, and so held the whole `Put`. Nothing counted those. The tester saw 224 MB live during one lease (not our figure).

**Fix.** The wait belongs to `PendingReceipt`, which copies out the ids, the space, the epoch and the position. It has no field that could hold a body.

**Elsewhere.** Tasks that wait for an fsync hold bodies rightly: downloads and pushes. Those are now weighed, see [brink-1](brink-1.md).

**Test.** `NodeHeapStoriesTest.aReceiptThatWaitsForALeaseHoldsNoUpload` follows the fields of each node's shards every 10 ms of a lease, and must find no upload. The script holds.

**Cost.** None found: one small object for each receipt.
