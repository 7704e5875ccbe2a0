# After a restore, a revoked tablet's saved work can be held

Status: fixed in 0.4.0, by [receipts](../receipts-as-proof.md). The first part of this note is about the partial fix of 0.3.0. It came with the fix of [K8](k8-restore-undoes-a-revocation.md).

The tester of the new rules for thieves found this. A tablet's report is saved, the tablet is revoked by an administrator who has not seen the report, and the cluster is restored to before both. A shipmate uploads the report again, and it is held.

**Cause.** The revocation outlives the restore, so the report reaches the replicas after it. To them that is the same as a thief's edit that the shipmate has carried in. Demotions and suspensions had the same fault.

| Option | Verdict |
| --- | --- |
| Keep whatever comes after a restore | Argued only. It lets the thief's edits in. |
| Each receipt says which revocations its signer knew | Argued only. The receipts are on the lost tablet. The shipmate downloaded the report, and has none. |
| Keep the replicas' signed listings as proof | Argued only. Only first pages are signed, and every device would have to keep them all. |
| A writer says that it had the work from the cluster before it heard | Built, as a flag on [the Witness record](checks-2-members-differ-during-a-demotion.md) |

**Fix.** That word counts only in a cluster that has been restored, and only a writer's does, who could write the same values itself. If the administrator was back first, its removal carries a mark, and its next sync admits the work.

**Wrong guesses.** I first took all that was saved when the shipmate heard. My own test then kept the thief's edit: a bulk download comes before the revocations are compared, and marks its items as saved on the way.
Now only what the device had at its last full reading counts. And with those tests passing, the tester's script still failed. Its shipmate dated the revocation before it uploaded the report, and never asked again. It now speaks as it finds the loss.

**Left.** A reader's word is the same record as that of a hostile reader who has the stolen tablet, which would let it write. Such work is reported as held, and `space admit` brings it back. So is work that came after the writer's last
complete sync, and work that an admin's own `space remove` has left out.

**Cost.** A sync writes one more small row for each space that has grown. In a cluster that was ever restored, a hostile writer can give effect to a revoked device's late edits.

**Tests.** `RestoredWorkStoriesTest`. I saw all ten cases fail without the fix.

## The fix of 0.4.0

I had rejected receipts because they were on the lost tablet. That was the wrong conclusion: a reader's answer is signed too, and can be made a receipt. Any member now publishes those, and no writer speaks for lost work.

**Tests.** `RestoredWorkStoriesTest.itStaysIfOnlyAReaderHasIt` and `itStaysIfTheOnlyCopyCameFromAShipmate`. `OpenCasePropertyTest.afterARestore…` tries random voyages of a crew of readers.
