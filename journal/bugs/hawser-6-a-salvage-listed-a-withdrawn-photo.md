# hawser-6: a salvage listed a withdrawn photo with no bytes

**Found** by the tester of the latest fixes. A tablet replaced a colleague's rival of its photo, and then detached its own. After a salvage the office listed that one as not sent.

**Cause.** Replacing a rival attaches the others again. The salvage repeated all of that change, though it had discarded one of those files.

**Fix.** Each file is judged and attached by itself; see [hawser-2](hawser-2-a-salvage-dropped-a-verdict.md).

**Test.** `SalvageTest.aWithdrawnFileDoesNotComeBackWithItsRivalsReplacement`.
