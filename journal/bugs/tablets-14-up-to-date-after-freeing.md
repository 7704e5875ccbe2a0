# TABLETS-14: a background sync said "up to date" after a space was freed and followed

Status: fixed.

The tester of tablets found it. In our run of that script the state was `UP_TO_DATE` for 11.5 s while the space was empty.

Following and freeing only raised a counter, which the sync's loop read when something else woke it. The state never read it. Now
the state is `SYNCING` unless the last complete sync began at the present count, the background sync starts one for that reason, and
the counter wakes every running loop, so a plain subscription restarts at once too.

`BackgroundSyncTest.freeingASpaceEndsUpToDateAtOnceAndFollowingBringsItBackUnasked` shows it.
