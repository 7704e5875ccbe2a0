# `device join` said "Joined", and dropped the invite

Status: fixed.

The tester of access enrolled a shut-out tablet again, and joined before it had tried to sync. Its syncs were turned away all the same.

**Cause.** An invite replaced the credential only if the device already knew that to be cut.

**Fix.** The new one is used at once, and the old one is kept as a spare. Just replacing it would have let a thief's invite shut out a tablet that was in good standing, and would
have taken an administrator's appointment away. So an administrator keeps the invite as its spare instead.

**Cost.** If the credential in use turns out to be cut, one sync is turned away before the spare takes over.

**Test.** `AdministrationTest.ofTwoInvitesTheOneThatIsNotCutIsUsedWhicheverCameFirst`.
