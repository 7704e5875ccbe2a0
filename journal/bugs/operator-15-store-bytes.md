# operator-15: `blindrelay_store_bytes` leaves out the segments

Status: fixed.

**Found by** the tester of the operator's tools: 228,669 for a store of 31,884,132 bytes. The gauge listed `data/`, and was not changed when bodies moved to `data/segments/`. It now walks the tree.

**Test.** `OrdersTest.theStoresSizeCountsItsSegments`.

A later check took the fix out of a scratch copy: with a gauge that only lists the folder, the test failed.
