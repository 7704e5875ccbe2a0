# device-2: a revoked tablet ignored the order to erase

Status: fixed. It came with the [one meaning of "saved"](record-5-one-copy-called-saved.md).

Found by the tester of device fixes. After a cut download, or a push that a kill had left unconfirmed, the tablet held items that no quorum had vouched for. Those counted
as unsent work, which `--erase` spares, and a revoked device can never confirm them.

**Fix.** For a revocation, only what the cluster is taken to lack counts: the outbox, unsealed changes and salvaged work. What came from the cluster is on a replica already.

Cost: if that one replica and the author both lose such an item, the erased tablet is no longer a third copy.

Test: `SavedStoriesTest.anOrderToEraseDoesNotSpareWhatCameFromTheClusterUnconfirmed`, which I saw fail without the fix.
