# cleat-6: Half of an old log went in silence

**Found** from a tester's lead. 0.4.0 was killed after six edits, and its `store.db-wal` was cut to half its length. The device opened with two of them.

**Cause.** 0.4.0 keeps no [note of the log's end](davit-2-a-log-without-its-start-went-in-silence.md), and a short last frame passed for a torn write.

**Fix.** An earlier release's log that ends inside a page asks for a salvage. A cut at a sector's end with no whole commit before it is spared, since that may be this release's own first write on a full disk.

**What has no fix.** A log of 0.4.0 that is cut between frames, or to nothing, is byte for byte the folder that an earlier kill would have left. Refusing it would refuse every killed device.

**Test.** `LogFileTest.anEarlierReleasesLogThatEndsInsideAPageWasCutShort` failed before.

**Cost.** If 0.4.0 crashed in the middle of a page, and 0.5.0 is the next to open the folder, it asks for a salvage that loses nothing.
