# An honest revocation was taken for late

Status: fixed.

The tester of the new rules for thieves found this. The device then went on trusting a thief. I had noticed the first way in by myself a little earlier.

**Cause.** The fix of [K9](k9-host-puts-a-thiefs-revocation-in-force.md) asked only whether the issuer was shut out before and after, which also holds if it was reinstated in between. And it took every entry that an earlier release had stored for one that the cluster had confirmed.

**Fix.** The very same revocation must still be in force. No stored entry counts until this release has once seen the lists agree.

**Test.** `LateWorkStoriesTest.whatAReinstatedAdministrator…` and `norIsWhatOneDidBeforeAnEarlierRelease…`. I saw both fail without the fix.
