# A cut promotion shut out a tablet in good standing

Status: fixed.

The tester of rights found this. A deputy promotes it, and is revoked by someone who had not seen that.

**Cause.** The appointment overwrote the tablet's credential.

**Fix.** It keeps its enrolment as the spare. One that an earlier release promoted has lost that, and must be enrolled again.

**Test.** `DirectoryTest.aDeviceWhosePromotionIsCutGoesOnWithItsEnrolment`. I saw it fail without the fix.
