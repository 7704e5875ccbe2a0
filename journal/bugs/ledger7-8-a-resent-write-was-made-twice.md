# ledger7-8, ledger7-12: a resent write was made twice after a rollback

Status: fixed.

**Found** by a tester, from the limits; the scripts are `ledger7-8-a-resent-edit-is-made-twice-across-a-new-key.py` and `ledger7-12-a-resent-undo-is-made-twice-after-a-rollback.py`. They were known as signal-10 and garboard-4.

**Cause.** Two tries are one change only under one key and grant, and in one version. A rollback of the whole disk leaves no trace.

**Fix.** It does restart the process, and an id of version 7 has a time. `LostTries` refuses a write whose id is older than the process, that is not found here, and that names no version or one that may be older than the key or the grant. A sync of the space ends that.

**Test.** `ResentEditStoriesTest.afterARollbackWithNoTraceATryThatWouldDifferWaitsForASync`.

**Cost.** At sea, a queue that outlives a restart waits for a sync, or for a new id, if it begins on a report that was last edited under an earlier key. Ids of other kinds are not covered, nor is a key that the rollback took too.
