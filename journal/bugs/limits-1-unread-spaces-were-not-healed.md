# limits-1: a tablet did not put back an unfollowed space that the host had lost

Status: fixed.

Found by the tester of limits and restores. After a restore, a tablet that had unfollowed a space was "up to date", noticed nothing, and then freed the only copy of saved work.
[limits-2](limits-2-removed-tablet-erased-the-last-copy.md) has the same cause.

**Cause.** Losses are found by reading, and the device does not read such a space. K22's fix offered only its *own* last bundle, and only in a space that it had left.

**Fix.** In every space whose documents it holds but does not read, a device keeps offering the bundles that no other needs. If a quorum lacks one, the usual healing follows.

A device cannot know of a restore before it has synced. Freeing or erasing by hand at sea can still delete the last copy; K51's check then reports that.

Cost: each sync of such a device takes one more round trip, and it reads the space's bundles once whenever that log has grown.

Test: `BehindStoriesTest.aDeviceThatNoLongerReadsASpacePutsBackAllThatItHolds`, unfollowed and removed. I saw both fail first.
