# yard-3: a waiting `cluster remove` retired the node with the only copy as soon as it started

Status: fixed.

**Found by** the tester of servers, whose observations these are. After a restore, `cluster remove` rightly waited for a silent node that had the only backup. Started, as the status advised, the node was retired within a second, and
a reader was "up to date" without an acked document.

**Cause and fix.** The command's two waits, and a starting node's empty report. Both are in [depot-9](depot-9-leaver-with-the-only-copy-is-retired.md), whose fix was made at the same time.

**Test.** `MoveStoriesTest.aLeaverThatRestartsIsNeverTakenToBeEmpty`, which I saw fail without the fix. Only the tester's script covers the command's wait.
