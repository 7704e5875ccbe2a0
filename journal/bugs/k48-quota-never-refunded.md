# Reclaimed chunks counted against a device's quota for ever

Status: fixed.

The docs admitted it, and the tester of known bugs wrote the script: an upload is abandoned, every node reclaims its chunks, and a smaller photo is still refused.

Nothing recorded who had been charged for a part. Its row now ends with the uploader's key and the size, which costs about 35 bytes and no further row, and the scrub gives that back when
it deletes the part. The refund is written after the deletion, so a crash may lose one, and never makes two. Parts that an earlier version stored, or that came from a peer, name nobody. For those of an
earlier version nothing is given back, since nothing says to whom.

Test: `ScrubTest.aReclaimedPartIsGivenBackToItsUploadersQuotaOnce`.
