# porthole-1: "Signed off" stood over text that nobody signed

**Found** by the tester of the fix for wharf-4, which caused it. A sign-off came during a half-typed date, the app stopped, and leaving the field took the warning away.

**Cause.** A read that did not reach the device made the page forget the version that it had withheld, though it kept that version's sign-offs.

**Fix.** Only an answer from the device ends the withholding.

**The same mistake elsewhere.** After *Amend report* with the app down, "Signed off" stayed over what was typed. The page now says "Amended" whenever its own edits take the screen beyond the version that the sign-offs came with.

**Tests.** `WithheldVersionTest.theWarningOutlastsTheApp` and `anAmendmentShowsAsOneBeforeTheDeviceHasIt`. Both failed without the fix.

**Cost.** If the app stops during a half-typed date, a printout may say "Not up to date" until the app is back, though nothing came.
