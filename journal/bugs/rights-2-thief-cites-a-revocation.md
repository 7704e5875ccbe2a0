# A stolen admin undid its own removal by syncing

Status: fixed.

The tester of rights found this. A deputy removes it at sea, and is revoked. The thief's unchanged client then records the deputy's removal, citing the revocation, and stays an admin with no notice.

**Cause.** The fix of [K3](k3-backdated-removal-of-the-revoker.md) let any citing removal silence the one that opposes it. But a revocation is public.

**Fix.** The opposing removal is silenced only if the citer issued that revocation. Otherwise it fails and suspends its target, like any other. `RightsPropertyTest` now lets the thief's gang cite too.

**Cost.** A revoked admin can suspend an admin of the space who is not its revoker.

**Test.** `LateWorkStoriesTest.aStolenAdminDoesNotUndoItsRemovalByRemovingItsRevokedRemover`. I saw it fail without the fix.
