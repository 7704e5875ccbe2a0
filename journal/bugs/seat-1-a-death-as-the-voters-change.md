# seat-1: one death just as the voters changed froze the map

Status: fixed.

**Found by** me, while trying to break the fix of [K49](k49-dead-stayer-stops-a-moving-partition.md). It showed without that fix too.

**How it showed.** A voter of a cluster of four was removed, and another was killed as the seat passed on. Syncs went on, but one voter of three was ready, so nothing could be fenced, moved or ordered while the dead node was down.

**Cause.** A new voter had to return like one that has restarted, and so to hear from both others.

**Fix.** A node's answer to a survey names its process, and a change to three or more voters gives that process a turn. It ran before the new voters could decide anything, so its disk can lack nothing of theirs, and it is sure at once.
Any other process of that node returns as before, with a higher turn. A node of 0.4.0 names none.

**Test.** `VoterTest.aNewVoterStandsInAtOnceForOneThatDiesUnlessItHasRestartedSince`, which I saw fail without the fix. The seeded storms now seat the process that was last heard from, dead ones and twins included.

**Cost.** Ten bytes in each answer to a survey.
