# core-6: a metered sync never ended while others uploaded photos

Status: fixed.

The tester of the core under load found it, from a lead of the tester of the cluster; the steps are theirs. A tablet with a round trip of 600 ms ran
`sync --metered` while a colleague uploaded two photos a second. It ran out of time after 60 s.

## The cause

A bundle that is taken without its attachments went in the outbox until two replicas had given receipts. So the round that fetched it could not be
the last, and the round that got the receipts fetched the next.

## The fix

A bundle that both signed answers of a quorum name needs no receipts: by those answers it already [counts as saved](record-5-one-copy-called-saved.md).
One that only a single replica lists still goes in the outbox.

With large photos there was a second cause, which the tester's photos of 20 KB did not reach. A round gives up its leases when it has much to fetch,
and it weighed each bundle with the parts that a metered device leaves behind. It now weighs what is left over from whole parts. That is too little for a bundle of
over 64 KiB, which can only keep a lease to its end.

## What it cost

Nothing that we know of. A metered sync usually saves a round trip.

## Tests

`ThinLinkStoriesTest.aMeteredSyncEndsWhileAShipmateKeepsUploadingPhotos`, with small and large photos. Its first run with the fix reported a breach of P4. That was
the simulation's witness, which does not know that a metered device leaves attachments out. The test counts the changes itself.
