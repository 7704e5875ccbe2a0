# ledger-20: `cluster vouch` could give up too soon

Status: fixed.

**Found by** the tester of the project's own record, in [a recorded run](../recorded-runs-of-0.4.0.md): the command failed after 15 s, and the cluster served 5 s later.

**Cause.** It waited 15 s, though nodes act on a vouch for a minute.

**Fix.** It waits for that minute, unless fewer than two nodes took the vouch.

**Test.** `LostVotersTest.aVouchIsAwaitedForAsLongAsItLasts` freezes a node that has taken the vouch.

**Cost.** A vouch that cannot help takes a minute to say so.
