# K37: a lost notice gave "up to date" without the space

Status: partly fixed. The granter's first sync after a restore now mends it. Until then, or if every device that has the notice is gone, the
grantee is still up to date without the space.

The simulation found it in an earlier round ([bugs-from-simulation.md](bugs-from-simulation.md)), and the tester of known bugs wrote its script. Partitions
are restored to different ages, so a grant survives and its notice does not. The granter sent 256 notices again each hour, so it could be days before
the right one went up.

A granter cannot see the loss, since only its recipient reads an inbox. But it can see the restore: every replica comes back with a new
incarnation. If two of those of its own inbox have changed since its last complete sync, it sends all its notices again, page by page, and a
sweep that breaks off goes on in the next sync. Two reboots between two syncs cause a needless sweep. A restore that happens to bring
back the very numbers that the device last saw is missed, and left to the hourly rotation.

A whole fix needs replicas to make notices again from their grants after a restore, and inboxes not to vote until every partition has done so. That
ties all partitions together at a restore. We did not attempt it.

`LostHistoryStoriesTest.aGranterSendsItsNoticesAgainAtItsFirstSyncAfterARestore` shows it.
