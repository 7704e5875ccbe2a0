# muster-19: many held edits stopped every sign-off

**Found** by the tester of people and sign-off. With 19,000 held edits the seal did not fit in a change.

**Cause.** It listed each held change.

**Fix.** Above 1,024 it lists only where an author's changes begin or cease to be held, in the order on which all devices agree (`HeldThen`). Naming bundles would not do, since a restored tablet can bundle a change again.

**Test.** `SignOffTest.aVersionWithVeryManyHeldEditsIsSignedAndStaysAsItWas` failed before.

**Cost.** Such a sign-off reads the whole history.
