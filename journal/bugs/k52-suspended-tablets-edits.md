# A suspended tablet's edits kept their effect, even once the removal was confirmed

Status: fixed.

The manual had said so, and a script showed it: a deputy's removal of a stolen tablet fails, the tablet hands an edit to a shipmate who has not
heard, and the office's confirming removal keeps it.

**Cause.** A removal keeps all that is in effect on its author's device.

**Fix.** One that confirms a suspension leaves out the bundles that the failed removal did not keep, if they reached this admin after that
removal did. Reads warn of any edit that the failed removal did not keep.

I did not hold them at once, as was proposed. The same records are a removed admin's backdated removal that keeps nothing, and it could then
blank out any member's saved work on every device. One of the two thieves gains until an admin decides, and a marked edit seemed less harm than vanished work.

**Cost.** Saved work that an admin downloads after the failed removal is held by the confirmation too, as the first removal would have held it.

**Test.** `LateWorkTest.aSuspendedDevicesLaterEditComesWithAWarningAndConfirmingHoldsIt`.

## Holding them at once

There is a third choice, in which neither thief gains: hold what reached the cluster *after* the failed removal. The replicas can say that from the record's place in their logs, with no mark. So a suspension is now
dated like [a revocation](k6-revoked-edits-through-a-shipmate.md). Saved work stays, whatever the removal keeps. At sea, what a shipmate brings after the removal is held until port.

I first held everything that arrived after the removal. `AccessPropertyTest` failed at once: a device that downloaded the same items in another order showed less. What comes from the cluster is dated in the same
sync, so it need not be held first. A pushed edit of such a device now starts a sync instead of being shown.

**Cost.** Members differ until each has synced. Each asks the replicas once, and again when more of that device's items have come. If a sync breaks off before that, a late edit shows with the warning. Nodes of 0.2.0
cannot answer, and nothing is then held. Confirming no longer holds saved work that the admin merely got late.

**Test.** `LateWorkStoriesTest.aSuspendedDevicesLaterEditIsHeldAtOnceAndItsSavedWorkIsNot`. I saw it fail without the fix.
