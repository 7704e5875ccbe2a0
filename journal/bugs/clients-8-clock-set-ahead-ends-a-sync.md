# clients-8: setting the wall clock ahead ended a healthy sync

Status: fixed.

The tester of clients found it: the wall clock gained an hour during an upload, and the sync ended at once as "ran out of time".

A device's loop had one clock, which takes a jump ahead for sleep. That is right for leases, but every timeout used it too. Leases now
have their own timer ([libraries-6](libraries-6-clock-set-back-during-a-lease.md)), and all else runs on the steady clock. So on a plain
JVM a timeout no longer counts sleep, which `TimeLimit` never did. On Android it still does.

`LeaseClockTest.settingTheWallClockAheadEndsNoTimeout` shows it.

A later check took the fix out of a scratch copy: with the loop on the leases' clock, the test failed.
