# logline-6: a background sync did not name what it had evicted

**Found** by the tester of the core. A third photo pushed an earlier one out of a budget for two. The state was `UP_TO_DATE`, with nothing left out.

**Cause.** `Scheduler` renewed `leftOut` only after a whole sync. A photo that was pushed over a metered link went unnamed too.

**Fix.** `LeftOut` accounts for whole and partial syncs alike, and every reading of the state looks for evictions.

**Cost.** One key look-up for each reading, and two scans of the wanted attachments for each partial sync.

**Tests.** `BackgroundSyncTest.aPhotoThatMadeRoomForAPushedOneIsNamedAsLeftOut` and `aPhotoThatIsPushedOverAMeteredLinkIsNamedAsLeftOut`.
