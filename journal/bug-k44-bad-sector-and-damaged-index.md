# A bad sector failed backups unseen, and a damaged index loops

Status: partly fixed. A node with a damaged index still waits for its operator.

The docs admitted both, and the tester of known bugs wrote a script for each. Both showed their bug again for me.

## Backups

One unreadable sector failed every backup, with a message that blamed the backups' disk, and no metric showed it. The message now names the file that cannot be read. A failed backup leaves
`backup.failed` in the node's directory until one succeeds, the metric `backup_failed` shows it, and there is an alert.

Copying around the sector was proposed. Then a backup that lacks an item would be reported as made, and later ones would share that copy after a passing fault, so I kept the failure.

Test: `BackupsTest.aBackupOfARottenIndexFailsAndTheNodeShowsThatUntilOneSucceeds`.

## A damaged index

It was proposed that a node set its store aside after a few failed openings, and rebuild. I did not build that. An empty node votes once it has copied its peers, so this is safe only while they are whole, and a
node that cannot open its store cannot tell. Three nodes on shared storage that fails for a minute, or one restored node beside two empty ones, would each throw away what may be the last copy, and then
answer "up to date". It belongs with the voters, who already replace a silent node if there is a spare. Until then the node logs the remedy, the alerts fire, and nothing is lost.
