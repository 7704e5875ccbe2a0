# galley-7: a title with a lone sign found nothing

Status: fixed.

The tester of clients and connectors found it, and the cause is theirs.

**Cause.** Since [app-11](app-11-smaller-dead-ends.md)'s fix, the page asks for each piece between spaces by itself, and a lone `&` matches nothing.

**Fix.** Such a sign stays with a word beside it, so the device's own rule for words applies.

**Test.** `DeadEndsTest.aTitleWithLoneSignsFindsItsReport`. I saw it fail without the fix.
