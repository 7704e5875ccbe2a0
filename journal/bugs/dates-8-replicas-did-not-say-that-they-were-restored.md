# dates-8: replicas did not say that they had been restored

Status: fixed. It was a gap in the fix of [thieves-4](thieves-4-restore-holds-a-revoked-tablets-work.md).

I found it while fixing [dates-6](dates-6-a-restore-holds-work-that-the-replicas-had.md), which makes Datings more common. The simulation passed, and the script of dates-4 did not:
once a reader had recorded a Dating, every member held a report that a writer had spoken for.

**Cause.** A writer's word counts against a Dating only if the replicas sign that the cluster was restored. They read that from the map with which the node had started, and `backup confirm` may come while it runs.
The simulation's restore started its nodes with the new map.

**Fix.** A replica goes by the map under which it votes.

**Test.** `WordForLostWorkStoriesTest` confirms its restores while the nodes run. I saw `aWordOutlastsItsAuthorsRole` fail without the fix.
