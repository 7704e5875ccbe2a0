# K51: the host's loss of a freed space went unnoticed

Status: partly fixed. A device warns of its own lost work when it follows the space again. It notices nothing while the space stays
unfollowed, nor the loss of shipmates' work that it freed, nor of a snapshot.

It was a known limit, and the tester of known bugs wrote its script: free a space, restore the cluster to before the last edit, follow.
The device was up to date, with the older value and no warning.

Freeing now keeps the id of the device's last bundle ([K29](bug-k29-undo-after-freeing.md)). If that is missing once the space has been read
in full, the sync warns, and returns the bundle's receipts in `losses`. Each bundle needs the one before, so the loss of any shows in
the last. The device cannot heal it, as it has no copy.

`BehindStoriesTest.theHostsLossOfFreedWorkIsReportedWithItsReceipts` shows it.
