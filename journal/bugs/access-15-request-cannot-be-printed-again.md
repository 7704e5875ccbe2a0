# A shut-out device could not print its request again

Status: fixed.

The tester of access had a tablet's enroller revoked. The tablet was told to have its request enrolled again, but the first file was gone, and
`device request` refused the folder.

**Cause.** The command opened an existing device only if it had not joined.

**Fix.** It opens any device of that name, and the notice names the command. It costs nothing.

**Test.** `AdministrationTest.ofTwoInvitesTheOneThatIsNotCutIsUsedWhicheverCameFirst`.
