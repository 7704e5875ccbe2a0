# A blocked sweep of erased parts hung a device

Status: fixed.

**Found by** a seed of the simulation with buckets, which ran for ten minutes in `Erasing.run`.

**Cause.** `Eraser` keeps one sweep, and each step began at the first space. If that space's sweep had to wait for an unreadable item, and a later space had work,
each replaced the other's sweep for ever. A device runs the steps in one transaction, so it hung.

**Fix.** A sweep that has begun goes on first.

**Test.** `ErasureStoriesTest.twoSpacesWhoseSweepsMustWaitForAnUnreadableItemDoNotHangADevice`.
