# A revoked device read new edits, if a large roster had added it

Status: fixed.

The tester of access added 70 tablets with one roster, and revoked one by courier. A shipmate that had heard
went on writing under the old key, and the revoked tablet read its next file.

**Cause.** `Trust.safeEpochs` took "I find no wrap for this device" for "it has no wrap". Above 64, wraps lie on
sheets, and a member holds only its own.

**Fix.** `AccessRecord.mayDeliverTo` is false only when the sheets at hand prove it. That alone would have
made each writer of a large space start a key of its own, since none can check another's sheets. So an epoch now
says which revocation list its author had, which [the next bug](access-13-key-of-an-unknown-grantee.md) needed too.
Writers with the same list share one new key, whatever the size of the space.

**Cost.** A repair for more than 64 devices makes writers start one more key, while a revoked device is still a member.

**Tests.** `RevokedKeysTest.aGrantOnASheetThatTheWriterLacksCountsAsDelivered`, and `RevokedKeysPropertyTest`.
