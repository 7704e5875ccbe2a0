# In one space of 64, a customer's copy could not be issued

**Found** by its fixer, when a new test of copies failed once and then passed.

**How it showed.** "A grant of the signer's has not arrived; sync to get it", for the only admin of a new organization. No sync would have helped.

**Cause.** The copy's seal is a word in Base64, and the signer's other grants are the words after it that start with `+`. The search for those began at the seal itself. A seal starts with its space's id, so in one space of 64 it starts with `+`, and at some lengths the rest read as a grant.

**Fix.** The search starts after the seal. Stored sign-offs are unchanged, and can now be issued.

**Test.** `IssuedReportTest.aCopyIsIssuedAlsoWhereItsSealStartsAsAGrantsWordDoes` failed without the fix.

**Cost.** None.
