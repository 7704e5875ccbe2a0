# K37: a lost notice gave "up to date" without the space

Status: fixed.

The simulation found it in an earlier round ([bugs-from-simulation.md](../bugs-from-simulation.md)), and the tester of known bugs wrote its script. Partitions
are restored to different ages, so a grant survives and its notice does not. The granter sent 256 notices again each hour, so it could be days before
the right one went up.

A granter cannot see the loss, since only its recipient reads an inbox. But it can see the restore: every replica comes back with a new
incarnation. If two of those of its own inbox have changed since its last complete sync, it sends all its notices again, page by page, and a
sweep that breaks off goes on in the next sync. Two reboots between two syncs cause a needless sweep. A restore that happens to bring
back the very numbers that the device last saw is missed, and left to the hourly rotation.

A whole fix needs replicas to make notices again from their grants after a restore, and inboxes not to vote until every partition has done so. That
ties all partitions together at a restore. We did not attempt it.

`LostHistoryStoriesTest.aGranterSendsItsNoticesAgainAtItsFirstSyncAfterARestore` shows it.

## The whole fix

Since a confirmed restore begins a new generation of the map, in which every partition waits for every node anyway, that price has already been paid. Each node now goes through its grants once, and each replica asks every node for
the notices that belong in its inboxes before it votes. The union of the nodes' own stores has every grant that any backup had, so no partition waits for another's merge.

**Cost.** After a restore every node reads all its access records, and keeps their notices in memory for an hour. I have not timed that on a large store. Disks that are put back by hand, with no `backup confirm`, still rely on the granter.

**Test.** `LostHistoryStoriesTest.aRestoredClusterMakesLostNoticesAgainBeforeItAnswers`. I saw it fail without the fix.
