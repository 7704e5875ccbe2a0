# K53: receipts from before a rotation could not be checked

Status: partly fixed. For a courier's receipts under a key that the device knows to be retired, there is no fix, and the limits say so.

The project's own record had it, in the limits of moves. The script, by the tester of open bugs, showed its second form again for me.

## Proofs of loss

A device that finds the host to have lost acked work returns two receipts. After a rotation nobody had the keys that check them, unless they had kept that day's `cluster.json`.

The report proposed former keys in the map, which would grow for every device for ever, and needs a new format. Instead the device keeps each node's entry that a new map replaces (`NodeKeys`), and
`Loss.signers` gives the entry under which each receipt was signed, with the operator's endorsement if it had one. Keys that a device had replaced before this release are gone from it.

Test: `MoveStoriesTest.aProofOfLossComesWithTheKeysThatSignedItThoughAllHaveChanged`. I saw it fail with the fix taken out.

## A courier's receipts

The script has a device learn of two new keys, and then read receipts under the old ones. It wants them to count. I left that refusal in place, and an existing test demands it.
A receipt that was signed before the rotation and one that a holder of the old key signs after it are the same bytes: no clock in them can be trusted. Old keys are in every old backup, and
couriers are not trusted, so to count them would let anyone with two old backups make a tablet say "saved". The refusal loses nothing: the work stays unsaved, and the message now names both
ways on, a sync or a second delivery of the same file.

A later fixer counted receipts under a retired key of a node that is still in the cluster. The script held. But [ledger-22](ledger-22-old-records-forge-dates.md)'s script gets such receipts from old copies of the nodes,
for work that the real cluster never had, so this would trade a refusal for a false "saved". It was thrown away.
