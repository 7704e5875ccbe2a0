# An administrator in doubt got each new space's first key

Status: fixed.

The tester of rights found this. It could read the space's name, though no document.

**Cause.** Founding wrapped the key without the filter that every other record uses.

**Fix.** It is granted the space, but gets no key until it is cleared and asks.

**Test.** `RevokedKeysTest.anAdministratorInDoubtGetsNoKeyOfANewSpace`. I saw it fail without the fix.
