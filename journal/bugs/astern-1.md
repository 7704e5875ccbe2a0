# astern-1: founding from a damaged mirror put a thief's late edit in force

- **Found by** a tester, with `astern-1-founding-from-a-damaged-mirror-puts-a-thiefs-late-edit-in-force.py`. The fix of [field7-12](field7-12.md) had caused it.
- **How it showed.** The host vanished, and a bit of the mirror's index flipped. The founded cluster showed a revoked tablet's late edit, and held nothing.
- **Cause.** The dates were only in the index. A salvage left the items undated, and a replica keeps an undated item.
- **Fix.** What a salvage finds of a revoked device that is not yet removed is late, unless a replica says that it came early. A warning names the device and the space. See [the decision](../what-current-means.md).
- **Test.** `MirrorStoriesTest.whatHasLostItsDateIsHeldIfNoHostGivesItAgain`. Without the rule none of three edits was held.
- **Cost.** With no host to ask, the device's saved work may be held too, until `space admit`, and its grants are marked late. The test's two saved edits are held; the script's early report stayed in force, for a reason that was not traced. A salvage reads each such space's log once more for each such device (not timed).
