# A roster was refused after it had changed roles

Status: fixed.

The tester of access ran a roster whose second row demoted a device in an unfollowed space. It exited with 1, named no line, and the first row stood.

**Cause.** The checks beforehand lacked one that granting makes.

**Fix.** Copying that check would have left the next one to be forgotten. Now that a device's transaction can roll back, the whole roster is one, and the invites are written after it.
Such an error names the first row of the space.

**Cost.** One large transaction in place of one for each space. If writing an invite fails, the roster stands, and running it again writes them.

**Test.** `EnrolmentCommandsTest.aRosterIsAppliedWholeOrNotAtAll`.
