# record-7: an edit turned "saved" when a quorum was found to lack it

Status: fixed.

The tester of the cluster under load found it, in 2 of 2 runs: a sync was cancelled just after its first read, and an edit that no
running server had then showed `saved`. The script depends on timing. It did not show the bug in our one run before the fix, so
its passing proves nothing, and we rely on the test below.

An item that no replica of a quorum had listed went back to the outbox with the flag that also meant "acked". Such an entry is now
*doubted*, which is not saved; see [record-5](record-5-one-copy-called-saved.md).

`SavedStoriesTest.whatAQuorumNoLongerListsIsNotSavedThoughTheSyncEndsThereAndOldReceiptsCome` drops every upload after that read,
so it needs no luck. It fails at f9c3d0b0.

**The tester's script was replaced.** A lone node now serves only until its lease ends, so the shipmate no longer got the edit in time. The two devices now sync side by side. Its verdict is unchanged, and it and its control hold.
