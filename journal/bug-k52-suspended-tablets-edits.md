# A suspended tablet's edits kept their effect, even once the removal was confirmed

Status: partly fixed. Confirming now holds them. Until then they show, with a warning.

The manual had said so, and a script showed it: a deputy's removal of a stolen tablet fails, the tablet hands an edit to a shipmate who has not
heard, and the office's confirming removal keeps it.

**Cause.** A removal keeps all that is in effect on its author's device.

**Fix.** One that confirms a suspension leaves out the bundles that the failed removal did not keep, if they reached this admin after that
removal did. Reads warn of any edit that the failed removal did not keep.

I did not hold them at once, as was proposed. The same records are a removed admin's backdated removal that keeps nothing, and it could then
blank out any member's saved work on every device. One of the two thieves gains until an admin decides, and a marked edit seemed less harm than vanished work.

**Cost.** Saved work that an admin downloads after the failed removal is held by the confirmation too, as the first removal would have held it.

**Test.** `LateWorkTest.aSuspendedDevicesLaterEditComesWithAWarningAndConfirmingHoldsIt`.
