# servers-6 and servers-8: the check for a lost index looked in the wrong places

Status: fixed.

**Found by** the tester of servers; the figures and the cause are from that report. A node could not start on a new disk mounted at `data/`, whose `lost+found` it may not read (servers-6). If `data/` was a link, a store that had lost `CURRENT` got a new index, and voted with data missing (servers-8).

**Cause.** One walk of the folder, two levels deep, which enters every subfolder and follows no link.

**Fix.** It lists the two folders in which a store has data.

**Test.** `RocksUpkeepTest.onlyAStoresOwnFilesCountAsDataWithoutAnIndexAlsoBehindALink`. I saw it fail with the fix taken out.
