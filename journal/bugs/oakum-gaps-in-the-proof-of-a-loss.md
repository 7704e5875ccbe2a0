# Three gaps in the proof of a loss (oakum-1 to 3)

All three come from one assumption in [the first design](../forks.md): that the device has the lost item in its log, to upload, and that the first receipts for it are the ones that matter.

## A loss in a freed space left no proof (oakum-2)

**Seen.** The host went back, unannounced, to before work that a tablet had freed. The sync warned, but `org losses` had nothing, and `status` said only "Everything on it is saved". This is the case in which the work may be gone for good.

**Cause.** Only an upload challenged the host, and it chose receipts by positions in the log, which a freed space lacks.

**Fix.** `FreedCheck` ends by challenging the host over whatever freed work the sync has found lost, by its own question or by reading a space that is followed again. It takes kept receipts that name the item, its own or from a read. That costs one round trip, and only after a loss. While the space stays unfollowed and the work stays lost, each sync proves it again, also after `--forget`.

Keeping the receipts on the device's word, at the warning, would have been shorter. But the warning also comes when replicas merely cannot read an item, and a standing accusation must not.

**Left.** Both are from reading the code.

- A device that is joining (`Acks.lostAhead`) still only warns.
- A space that is followed again is checked once. If the sync ends between that read and the challenge, only the warning is left.

## Work that was uploaded again could be lost again with no proof (oakum-1)

**Cause.** `ReceiptStore` keeps the first receipts for an item. After a restore those are excused by it, and after a move they are another cluster's.

**Fix.** The challenge takes the item's latest ack, if that is this cluster's and of a later generation, or if there are no other receipts. Nothing new is stored.

**Left.** A device that did not itself upload the work again has no such ack, so it still shows the first receipts.

## A plain sync file shows no fork (oakum-3)

The threat model said that swapping files finds a fork. The story behind that sentence swapped whole spaces. A plain file carries only unsaved work, and the evidence is the saved work with its receipts.

The sentence was narrowed. A file could name each space's newest proved item, but its reader would lack that item, and only uploads and freed work lead to a challenge.

## Tests

`ForkStoriesTest.aLossInAFreedSpaceIsProved` and `workThatWasUploadedAgainAfterARestoreIsProvedByItsNewReceipts` failed before the fixes.
