# A demoted device kept its old role until the demotion was closed

Status: fixed.

This was inferred from the project's own record. It had two halves. Two closers at once put the device out, which [is fixed](access-10-two-close-one-demotion.md).
And only the demotion's author closed it, so one that stayed at sea or unfollowed the space left the old role usable for as long.

**Fix.** Since closings no longer clash, any admin closes a demotion. Two tests demanded that only one did; they now demand that each does, and that the device stays a member.

**Not built.** Replicas could note a cutoff for a demotion, and members hold what lies past it, as [for a revocation](k6-revoked-edits-through-a-shipmate.md). I left that out: it
needs closing to wait for the replicas' answer, and I had too little time to test it. Until some admin syncs, edits and grants under the old role still have effect,
both a modified client's and those of a tablet that has not heard. A tester has since written a script for that case. Remove a device that you distrust.

**Cost.** Admins who sync at the same moment each start a key.

**Test.** `RemovalTest.anotherAdministratorClosesADemotionWithoutWaitingForItsAuthor`.

## Dating a demotion

That has now been built, as [for a suspension](k52-suspended-tablets-edits.md). Members hold what reached the replicas after the lower grant, and the closing leaves it out and overrules the late records.

The first version passed every test and lost sight of honest work. An upload sends records first. So edits that the administrator had seen at sea, before she demoted their author, reached the cluster
after the demotion and were held. A lead of the tester of rights made me look. The demotion now comes with a note that names them.

A member at sea shows such edits until port, since it cannot tell them from saved work. Roles follow the records, so a late grant counts until the closing, but gives no edit effect on a member that has asked.
A replica that gets an edit while it still lacks the demotion calls it early.

**Cost.** One more round trip before a closing. A demoted tablet's backlog that its demoter had not seen is held if it follows the demotion into port, where it used to be kept until the closing.

**Tests.** `LateWorkStoriesTest.whatReachesTheClusterAfterADemotion…` and `aDemotionKeepsUnsavedWorkThatItsAuthorHadSeen`. I saw each fail without its fix.
