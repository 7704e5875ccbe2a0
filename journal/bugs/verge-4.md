# verge-4: a tablet that follows the fleet ran out of memory

**Found** by the tester of large firms, with `verge-4-a-device-that-follows-many-ships-runs-out-of-memory.py`. With 128 MB, a reader of 1,050 ships crashed in each first sync.

**Causes.**

1. The cache of rights counted spaces, as in [brink-4](brink-4.md). It now gets an eighth of the heap. With that alone the sync ended, with 93 MB live at its peak.
2. `Quarantine` kept 256 views, each of which holds the rights that it was computed from. They are now weighed too.
3. The `Shelf` keeps items that wait for their attachments, and lets go of one when it is stored. An item that came a second time was never stored again, and so stayed: 18,104 access records in a histogram. It no longer takes what is held.

With all three the peak is 74 MB, and `status` takes 5 s on a busy machine.

**A trap.** `Quarantine.view` told the real rights from a copy without unsaved records by asking whether they were the very object in the cache. After an eviction the real ones would have passed for such a copy, and been judged by the saved revocations only. Evictions are now common on a small heap, so the copy says what it is.

**Test.** The cache's is brink-4's. No test in the repository runs a tablet of this size, which takes minutes to set up.

**Left.** A round keeps each space's listings until it ends, about 20 KB a space here. So some thousands of such ships would still need more than 128 MB.
