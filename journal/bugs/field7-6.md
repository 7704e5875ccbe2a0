# A crash of quiet nodes forgot the fleet's statuses

**Found** by a tester, with the script `field7-6-a-nodes-crash-forgets-the-fleets-statuses.py`.

**How it showed.** Nodes that were killed 30 s after a sync showed an older status, or none.

**Cause.** Statuses asked for no fsync, and so waited for another write's.

**Fix.** Each write of them asks for one.

**Test.** `FleetStatusStoriesTest.aStatusOutlastsAPowerCutOfQuietNodes` failed without the fix.

**Cost.** At most one more fsync a second on a node, which a busy one shares. The statuses of the last second before a crash are still lost.
