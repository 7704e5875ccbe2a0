# A revoked admin's backdated removal put the real admin out

Status: fixed, but for a stolen organization administrator who cites a revocation of its own, which has no fix. Other admins are [suspended](k6-revoked-edits-through-a-shipmate.md) like any member.

The threat model had listed this, and the tester of access showed it: the thief removes its revoker, a shipmate who has not heard carries that in, and both are out.

**Cause.** The two removals form a cycle, and nothing in the records said which author was revoked.

| Option | Verdict |
| --- | --- |
| Let rights depend on the revocation list | Argued only. Devices and replicas with the same records would then disagree on who is a member. |
| Put the replicas' cutoff in the removal, or a flag | Argued only. A thief can sign the same. |
| Put the signed revocation in the removal | Built. A space's admin cannot make one. |

Such a removal beats any plain one that opposes it, and that one suspends nobody. A founder's revocation can have 128 KiB in each part, which is too
much for a record in every space. Signing a short one for the occasion would have let anyone publish it after a reinstatement. So a long revocation
comes with a short entry in the list, and is annulled with it.

**What remained.** An admin whom the thief's removal reaches first is no member, and can neither ask for the cutoff nor record anything. A stolen *organization*
administrator with a modified client can cite a revocation of its own, which makes the old cycle. And an annulled revocation can still be cited.

**Cost.** About 300 bytes in each such removal, and a new tag, so nodes must be upgraded first.

**Tests.** `RightsTest.aRemovalThatCitesItsTargetsRevocation…`, `RemovalTest.aRevokedAdminsBackdatedRemoval…`, and a new case in `RightsPropertyTest`.

## When the thief's removal comes first

The rules already let a removal that cites the revocation win, whenever it was made. What was missing was a way to make it. Replicas now date the revocation for its issuer even if that is no longer a member.
If only late records have put it out or demoted it, it records the removal under its old grant.

Only the issuer may. Any admin could else undo an honest removal of itself, which the first fix [did allow](rights-2-thief-cites-a-revocation.md). A stolen organization administrator with a modified client can
still cite a revocation of its own. The records cannot say which of two revocations came first, so both are then out, and told.

**Tests.** `LateWorkStoriesTest.aRevokerThatALateRecordReachesFirst…`, which I saw fail without the fix, and `aRevokerThatWasRemovedInTimeStaysOut`.

**Two thieves.** The tester of the new rules for thieves had two revoked admins each remove the revoker. It overrules neither, since the other's removal keeps it out. Recording both removals would not do: each is opposed by the *other* thief, and the four
form a cycle. So all of one revoker's citing removals now count together, and it discounts the late records of every device that it has revoked.
Those are dated one by one, so it goes back to the first once the last is known. I saw `LateWorkStoriesTest.aRevokerThatTwoRevokedAdmins…` fail without that.

## What is left needs no modified client

A later fixer showed it with the ordinary commands: the thief starts a cluster of its own, revokes its revoker there, and its sync makes the citing removal (`known-bugs/run K3`).
Each side then holds a revocation, a removal that cites it, and receipts of a cluster. Swap the names, and the records are those of the opposite theft, so no rule over them can choose.

Only the real cluster's list can, and two ways to use it were argued, not built. Replicas could refuse a removal that cites a late entry, but the shipmate's own later records follow it, and would never be saved.
Or the removal could carry the real replicas' signatures. But no record names the real cluster, so roles would depend on each device's map, and a host could choose between two admins.
