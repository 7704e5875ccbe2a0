# An empty twin took a space's name, and the office's next note

**Found** by a tester, with the script `bailiff-3-an-empty-twin-takes-the-name-and-the-offices-next-note.py`. The fix of warden-1 caused it; no release has it.

**How it showed.** The office had three reports in `cygnus`. A deputy made a second `cygnus`, with three readers and no document. The name moved to that, and the office's next note reached those readers.

**Cause.** `Namesakes` took the log's length for work, so a grant weighed as much as a bundle. It never asked who reads the heir.

**Fix.** Work is the number of documents, without forms and snapshots. A space that has any yields only to one that has no member which it lacks. See [rival rosters](../rival-rosters.md).

**Test.** In `RivalSpacesTest`, `grantsAreNotWork`, `aSpaceInUseYieldsOnlyOnceItsTwinHasNoOtherReader` and `ofTwoEmptyTwinsTheOneWithFewerMembersHasTheName` failed without the fix.

**Cost.** If both are in use and the busier has a member that the other lacks, the name stays where it was on each device, as in 0.6.0, until a roster or a grant evens that out. `status` says that there are two.

**Left.** A space with no document still yields to a twin with other members, and the sync does not say that the name has just moved.
