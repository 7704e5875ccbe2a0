# index-3: the feed skipped a document after a restore

**Found** by the tester of the clients and connectors. A reader was between two pages when the device was restored. It never got one document, and no page said `restarted`.

**Cause.** A token named only its own place. Its page had also passed over a document that an edit had moved to the end, and the restore moved that back.

**Fix.** A token from before the end also names the end, and both are checked. Tokens of 0.4.0 stay valid.

**Tests.** `HeldFeedTest`, and `FreshCopyTest`, which restores between pages.

**Cost.** Such a token is twice as long.
