# A demoted device kept its old role until the demotion was closed

Status: partly fixed. The window now ends at any admin's complete sync, but it is still there.

This was inferred from the project's own record. It had two halves. Two closers at once put the device out, which [is fixed](bug-access-10-two-close-one-demotion.md).
And only the demotion's author closed it, so one that stayed at sea or unfollowed the space left the old role usable for as long.

**Fix.** Since closings no longer clash, any admin closes a demotion. Two tests demanded that only one did; they now demand that each does, and that the device stays a member.

**Not built.** Replicas could note a cutoff for a demotion, and members hold what lies past it, as [for a revocation](bug-k6-revoked-edits-through-a-shipmate.md). I left that out: it
needs closing to wait for the replicas' answer, and I had too little time to test it. Until some admin syncs, edits and grants under the old role still have effect,
both a modified client's and those of a tablet that has not heard. A tester has since written a script for that case. Remove a device that you distrust.

**Cost.** Admins who sync at the same moment each start a key.

**Test.** `RemovalTest.anotherAdministratorClosesADemotionWithoutWaitingForItsAuthor`.
