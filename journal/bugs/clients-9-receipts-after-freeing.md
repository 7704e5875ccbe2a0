# clients-9: after a freeing, a courier's receipts were refused as if the host had lost work

Status: fixed.

The tester of clients found it. A tablet freed a space, got its own edit back from a shipmate's file, sent a courier, and was told on
reading the receipts that the host had lost work.

"Unsaved, but has receipts" was taken for "lost", and receipts outlive a freeing. The report proposed to rely on the entry's new
state alone ([TABLETS-15](tablets-15-old-receipts.md)). But an entry that an earlier release found lost has no such state, and neither has
one that salvage remade. So the test stays, and the old receipts go when a freed item comes back from a shipmate. They stay if the
device knows that the host has lost freed work in that space ([K51](k51-loss-of-a-freed-space.md)).

On the way we saw that a shipmate's sound copy of a damaged item reset its entry to unsent, which would have forgotten a loss. The
entry is now kept.

`BehindStoriesTest.receiptsSaveFreedWorkThatAShipmateBringsBackUnlessItIsKnownToBeLost` shows both ways.

A later check took the fix out of a scratch copy: with the old receipts kept, the test failed.
