# screen-21: The page gives a false reason for an erasure

**Found by** the tester of the app.

**How it showed.** Edits that an erasure had not seen were said to be held because their author was removed, and to be restorable.

**Cause.** The page could not tell an erased report from one whose every edit is held.

**Fix.** `GET /state` gives `erased`. The page then says so, and offers no restoring.

**Test.** `ErasedPageTest.editsThatTheErasureHadNotSeenAreNotBlamedOnARemoval`.
