# A newcomer's background sync was up to date with unsaved reports

Status: fixed.

**Found** by a second reading of a tester's recorded load, after a move of hosts. It has no script. `status` counted five unsaved reports, and the background state none.

**Cause.** Only `status` added the documents and files beside the log.

**Fix.** `Saved.unsaved` has them, for every caller. The state stays `SYNCING`, and its delays say that only the whole history can save them.

**Test.** `JoinStoriesTest.aLossThatItCannotHealIsToldUntilAWholeDeviceHasSynced`.

**Cost.** None.
