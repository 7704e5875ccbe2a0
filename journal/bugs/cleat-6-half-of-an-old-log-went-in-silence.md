# cleat-6: Half of an old log went in silence

**Found** from a tester's lead. 0.4.0 was killed after six edits, and its `store.db-wal` was cut to half its length. The device opened with two of them.

**Cause.** 0.4.0 keeps no [note of the log's end](davit-2-a-log-without-its-start-went-in-silence.md), and a short last frame passed for a torn write.

**Fix.** An earlier release's log that ends inside a page asks for a salvage. A cut at a sector's end is spared, since a write that found no room ends there too: see [marlin-3](marlin-3-a-torn-write-passed-for-a-cut-log.md).

**What has no fix.** A log of 0.4.0 that is cut between frames, at a sector's end or to nothing is byte for byte the folder that an earlier kill or a failed write would have left. Refusing it would refuse every killed device.

**Test.** `LogFileTest.anEarlierReleasesLogThatEndsWhereNoWriteStopsWasCutShort` failed before.

**Cost.** None, unless a limit on file size that is no multiple of 512 bytes tore the write. That asks for a salvage which loses nothing.
