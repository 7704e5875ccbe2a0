# Small wrong answers of rosters, erasure and `cluster up`

Status: fixed.

**Found by** the tester of revocations and keys, whose observations these are.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A revoked tablet erased a shipmate's unsaved change without a word, and said that it keeps what it has | [An earlier fix](rights-7-carried-work-holds-off-an-erasure.md) let it erase such copies | It still does, and says how many and whose. The help says so too. |
| A row with a wrong fingerprint and no request was applied | Only requests were checked | It is checked against the directory |
| A revoked device's row, as `name~id`, refused the roster | Rows were matched by spelling | They are matched by the device that they mean |
| Rows for `y` and `y~id` gave one device two roles | The same | The same, also for the device's own row |
| `cluster up` said that all nodes serve while a restored cluster awaited an administrator | It only asked whether they vote | A node's status says whether its list is still a backup's, and `up` gives the reason and the remedy. It still exits with 0, since the nodes must run for that sync. |

I first had `up` ask as `cluster status` does, and dropped that, since it needs the operator's key.

**Tests.** `EnrolmentCommandsTest.aRosterChecksARow…` and `startingARestoredCluster…`, and `SavedStoriesTest.anErasureSaysHowMany…`. I saw each fail without the fix, the first at its first check.
