# wharf-4: a sign-off locked undo, but did not show

**Found** as a tester's lead, in the fix of [mooring-3](mooring-3-a-withheld-version-hides-its-state.md).

**How it showed.** With a date half typed, a sign-off arrived. Undo went grey, and nothing said why.

**Cause.** The lock came from the answer that typing held back, and the notice from the last one that was shown.

**Fix.** Both now come from the latest answer. While the screen has another version than the signed one, the notice says so and offers *See what was signed*. Otherwise "Signed off" would stand over text that nobody signed.

**Test.** `WithheldVersionTest.aSignOffShowsDuringAHalfTypedDateButDoesNotVouchForTheScreen` failed without the fix.
