# A bad sector failed backups unseen, and a damaged index loops

Status: fixed.

The docs admitted both, and the tester of known bugs wrote a script for each. Both showed their bug again for me.

## Backups

One unreadable sector failed every backup, with a message that blamed the backups' disk, and no metric showed it. The message now names the file that cannot be read. A failed backup leaves
`backup.failed` in the node's directory until one succeeds, the metric `backup_failed` shows it, and there is an alert.

Copying around the sector was proposed. Then a backup that lacks an item would be reported as made, and later ones would share that copy after a passing fault, so I kept the failure.

Test: `BackupsTest.aBackupOfARottenIndexFailsAndTheNodeShowsThatUntilOneSucceeds`.

## A damaged index

It was proposed that a node set its store aside after a few failed openings, and rebuild. The first fix did not build that. An empty node votes once it has copied its peers, so this is safe only while they are whole, and a
node that cannot open its store cannot tell. Three nodes on shared storage that fails for a minute, or one restored node beside two empty ones, would each throw away what may be the last copy, and then
answer "up to date".

A later fix does build it, since the node *can* tell: it asks (`Rebuilding`). After every third such failure, with its store closed, it surveys the others. If both other replicas of each of its partitions vote,
one of them has whatever was acked. It then reads the whole index, to rule out a passing fault, asks once more, and moves the store to `data.damaged/`. Two damaged nodes cannot both see the other vote, and a node
that has lost its store now [waits to be vouched for](k4-former-replicas-vouch.md), so the cases above keep their stores and wait.

Nothing is deleted, so it needs room for a second store. Without that, or if an earlier damaged store is still there, the node logs what to do and waits as before: a disk that fails twice needs a person.

Test: `RestoredClusterTest.aDamagedStoreIsSetAsideAndRebuiltButOnlyOnceBothPeersVote`. I saw it fail with the fix taken out.
