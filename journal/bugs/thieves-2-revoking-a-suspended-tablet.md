# Revoking a suspended tablet held its saved work

Status: fixed.

The tester of the new rules for thieves found this. A shipmate's file had brought that work to the administrator.

**Cause.** It was waiting to be dated [for the suspension](k52-suspended-tablets-edits.md) when the revocation's removal was recorded, and a removal keeps only what is in effect.

**Fix.** A round dates suspensions and demotions first, and records no removal if that fails.

**Test.** `LateWorkStoriesTest.revokingASuspendedDeviceKeeps…`. I saw it fail without the fix.
