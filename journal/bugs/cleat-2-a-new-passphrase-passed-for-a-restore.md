# cleat-2: a new passphrase passed for a restore

**Found** by the tester of the newest fixes on devices. After `device passphrase` at sea, an open page's typing and *Undo* were refused until a sync. No release had it.

**Cause.** Since [signal-10](signal-10-a-retry-counted-twice-after-a-restore.md), a folder is named by its key file's time, and a change of passphrase rewrites that file.

**Fix.** After each rewrite, the store notes the file's new time with the name that the folder had. A copy has another time, so the note does not name it.
Moving `FIRST_FOLDER` to the new time would not do for a restored folder, whose marks must stay valid too.

**What is left.** After a crash between a rewrite and its note, the folder passes for a copy until its next sync. That refuses older writes, and loses none.

**Test.** `DeviceFolderTest.aNewLockNeitherMakesACopyNorHidesOne`.

**Cost.** One row, and two more commits in a change of passphrase.
