# At sea, a thief's removal still hid saved work

Status: fixed.

The tester of the new rules for thieves found this. The member had heard of the revocation.

**Cause.** [Late records were discounted](k6-revoked-edits-through-a-shipmate.md) only once the replicas had dated them.

**Fix.** A removal that comes after the news, from a revoked device or a stranger that it added, counts as failed for what is shown, until it is dated. If it was honest, its target's earlier edits show meanwhile, with a warning.

**Test.** `LateWorkStoriesTest.aRevokedAdminsRemovalHidesNoSavedWorkAtSeaEither`. I saw it fail without the fix.
