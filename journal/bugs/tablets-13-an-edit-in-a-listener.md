# An edit in a sync's listener returned before it was on the disk

Status: fixed.

Found by the tester of tablets, who called `put` in `SyncListener.stored` and ended the process once it had
returned. The document was gone.

Listeners run inside the sync's transaction, and a nested transaction did not commit.

Refusing such edits was the other choice. The manual allowed them, so they now work: `ApplicationListener`
tells the lock that a listener is running, and `Transactions` commits each call that it makes. That commits
the sync's work so far as well, which is safe, since the sync must bear a crash between any two batches.
If such a call fails after writing, it cannot be taken back alone, so [the whole turn
is](api-1-a-transaction-could-not-abort.md), and the sync fails.

An edit function had the same gap: it could add a member, and that returned with nothing on the disk. The
manual forbids it, and it is now refused.

Cost: one fsync for each edit in a listener.

Tests: `FailedCallTest.anEditInASyncsListenerIsOnTheDiskWhenItReturns` and
`anEditFunctionCannotChangeTheDeviceBesideItsTransaction`.
