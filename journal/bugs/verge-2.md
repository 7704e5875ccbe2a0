# Full nodes dropped statuses, and the list said that all was sent

**Found** by a tester, with the script `verge-2-full-nodes-drop-statuses-and-the-fleet-list-says-that-all-is-sent.py`.

**How it showed.** No tablet could save, and `device list --only unsent-work` was empty, with no warning.

**Cause.** `StatusBoard` skipped a write for which the disk had no room, and answered from the old rows.

**Fix.** It keeps those rows in memory, and answers from them. One mark goes into the disk's reserve. A node that starts with that mark has lost statuses, and tells its readers until when. They warn until every device has left a newer one. Writing the statuses themselves into the reserve would let a fleet that retries use it up.

**Test.** `FleetStatusStoriesTest.aFullNodeStillTellsOfUnsentWorkAndAfterARestartSaysThatItHasForgotten` failed without the fix.

**Cost.** One status in memory for each device while the disk is full, and one new field, which 0.6.0 passes over.
