# TABLETS-15: old receipts marked lost work as saved again, on a shipmate

Status: fixed.

The tester of tablets found it. After a whole-cluster restore a tablet found a shipmate's report lost, then read the courier's
receipts from before the restore, and said `saved`.

A file's receipts were refused only for items that had stored receipts, and a device that merely downloaded an item has none. The
outbox entry now says that the item is *doubted* or *lost* ([record-5](record-5-one-copy-called-saved.md)), and only a sync clears either. Receipts carry no time, so
even fresh ones from a courier are refused for such an item; that is the cost.

`SavedStoriesTest.whatAQuorumNoLongerListsIsNotSavedThoughTheSyncEndsThereAndOldReceiptsCome` shows it, and `SavedPropertyTest`
replays all earlier receipts at random.

The tester's script passed with this fix. Since K5's it can no longer tell: it needs the tablet to be unable to put the report back, and a metered tablet now uploads it without
the photo, so it really is saved. The script has no replacement yet; the two tests above still cover the rule.
