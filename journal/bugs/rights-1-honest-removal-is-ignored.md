# A tablet that was removed at sea got back in

Status: fixed.

The tester of rights found this. Its remover was revoked by the recovery key, or removed by two admins. The stolen tablet then read new edits and forged one. Upgrading from 0.2.0 could do the same.

**Cause.** The fix of [K10](k10-backdated-removals-for-ever.md) took any removal by the recovery key, and any second removal, for a ruling that the remover was a thief.

**Fix.** Only a removal with the mark closes a history, also from the recovery key. A device sets the mark only if it has seen a removal by that author fail or be disputed. Records of 0.2.0 have no mark.

**Cost.** A former admin can again suspend members after the recovery key has removed it, until it is removed again. `RightsPropertyTest` had demanded the faulty rule, and now demands it only of a marked removal.

**Test.** `RemovalTest.aRemovalAtSeaSuspendsItsTargetWhoeverRemovedItsAuthorAndHowOften`. I saw it fail without the fix.
