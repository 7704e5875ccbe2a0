# marlin-3: A torn write passed for a cut log

**Found by** the tester of the fixes on devices. Under 0.4.0 a write failed for lack of room, and the app was killed. The upgraded device asked for a salvage though nothing was lost, and then refused the retry as a rolled-back folder does. The fix of [cleat-6](cleat-6-half-of-an-old-log-went-in-silence.md) caused it.

**Cause.** An earlier release's log that ended inside a page, after a whole commit, counted as cut. A full disk and a power cut leave just that, and so can SQLite's trimming of the log to 16 MiB.

**Fix.** Those all end at a multiple of 512 bytes, so only another length counts as a cut. That undoes a part of cleat-6: the two files are the same byte for byte, and the torn write is the ordinary fault.

**Test.** `LogFileTest.anEarlierReleasesLogThatEndsWhereNoWriteStopsWasCutShort` failed before.

**Cost.** If 0.4.0 was killed and its log is then cut at such a multiple, the later edits go unreported, as they did in 0.4.0. This release's own logs have a note of their end.
