# servers-1: a nearly full node downloaded the same bodies for ever

Status: fixed.

**Found by** the tester of servers; the figures and the cause are from that report. In 20 idle seconds a full node read 3,741 MB from its peers, and threw it all away.

**Cause.** The fix that lets a full node catch up had moved the check for room from a pull's start to its first bodies. A failed pull was tried again after 250 ms.

**Fix.** A replica that votes checks for room before it asks, as it once did. After a failed pull, a full node asks again only once it has room, or after 10 s; that also bounds one that is still starting.

**Test.** `MoveStoriesTest.aFullNodeAsksForNoBodiesUntilItHasRoom`. I saw it fail with the fix taken out.
