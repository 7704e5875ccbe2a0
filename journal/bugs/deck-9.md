# A false order to revoke a good tablet

**Found** by a tester, in the browser, with no script.

**How it showed.** Two tablets used one link at once, so neither got in. One joined by a new link, and a lasting notice said to revoke it.

**Cause.** An enrolled device counted as having got in by every invitation that it had claimed.

**Fix.** It counts only for the last.

**Test.** `DeadLinksTest.aDeviceThatJoinsByASecondLinkIsNotBlamedOnTheFirst` failed without the fix.

**Cost.** None.
