# A working tablet could not be revoked

Status: fixed.

The tester of rights found this. Its enroller had been revoked by a thief, reinstated, and later revoked in earnest. The tablet went on syncing, but was no longer listed.

**Cause.** The second revocation kept its certificate, but not the note that lists it, which had counted only because of the reinstatement.

**Fix.** A revocation keeps every note that counts.

**Test.** `DirectoryTest.aDeviceStaysListedWhenItsReinstatedEnrollerIsRevokedAgain`. I saw it fail without the fix.
