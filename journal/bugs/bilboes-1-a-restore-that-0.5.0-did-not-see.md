# bilboes-1: a restore that 0.5.0 did not see

**Status: fixed.**

In mid-upgrade the operator's command can be 0.6.0 while the nodes run 0.5.0. Its `backup restore` noted the restore only in `own-store`, which 0.5.0 does not read.
Three such nodes served at once, unconfirmed: a reader was "up to date" without a saved edit, and a revoked tablet was served.
We had checked that 0.6.0 reads 0.5.0's folders, and not the other direction, since a node is never downgraded. But the command and the node are upgraded apart.

Now a folder has 0.5.0's `restored` file whenever its store is a replacement. `StoreFiles.keep` is the one place that writes either.
Making 0.5.0 refuse the folder would have been simpler to reason about, but it checks no version there, and a cluster that is lost in mid-upgrade should not have to finish upgrading first.
