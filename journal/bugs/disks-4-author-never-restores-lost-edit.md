# The servers knew that they had lost an edit, and its author was told "saved"

Status: fixed.

The tester of server disks had an edit acked on two nodes, wiped one, and flipped a bit on the other. A reader's sync named the edit as lost. Its author's
syncs were up to date and sent nothing, and freeing the space deleted the last copy. The script showed it again for me.

## Cause

A replica lists a damaged item like a sound one, so that readers know that it exists. A device took "listed" for "held".

## Fix

An answer now names what the replica cannot read of the space. `Rescue` puts back in the outbox each item that the device holds and that no replica of the
quorum can read, and each item of which none can read a part that the device holds. From there it goes the way of any loss: the offer's replies decide, the
device warns and returns its receipts, and uploads. It runs whether or not the round could complete, since the device may itself lack another lost item.

An answer names at most 128 ids for a space. If there are more it says so, and the device then doubts all that no other replica of the quorum has.

The names are not signed, though the tester proposed that. Older nodes and devices must keep verifying each other's answers, so a signed list would need a flag in
the request, which a gateway could strip as easily as the list. A forged list costs only an offer.

I first thought to upload whatever any one replica names. One vanished segment would then have sent every tablet's history over satellite links, though the
peers mend it in seconds.

## Cost

None without damage. While a replica names a part that the device holds, each round reads that space's bundles with attachments.

## Tests

In `DamageStoriesTest`: `bundlesThatNoReplicaCanReadComeBackFromTheirAuthorAndTakeTheirPlaces`, `aChunkThatNoReplicaCanReadComesBackFromADevice` and
`moreLossesThanAnAnswerCanNameAllComeBack`.
