# dates-3: a restore undoes a revoked admin's saved grant

Status: fixed in 0.4.0, by [receipts](../receipts-as-proof.md). The first part of this note is about the partial fix of 0.3.0. It was a gap in the fix of [thieves-4](thieves-4-restore-holds-a-revoked-tablets-work.md); 0.2.0 has it too.

A tester of the dates that travel found it. An admin made a reader a writer and was revoked, and the cluster was restored to before both. The grant came back after the revocation, so the restored replicas called it late,
and the new writer's saved report was held.

**Cause.** A writer's word for lost work named only bundles of the revoked device itself.

**Fix.** It now also names those under that device's grants. They show while the case is open, and an admin admits them after its removal. The word of one who is a writer only by such a grant does not count for them,
or a thief could promote a reader to speak for itself.

**Wrong guess.** The writer first spoke only for what it held. My tests passed and the tester's script did not: its writer asked the replicas before it uploaded the grant, and so held nothing. It now speaks as it finds the loss.

**The same mistake elsewhere.** So it was if the grant's author was demoted.

**Left.** The role stays only if the admin who records the removal knew the grant to be saved.

| Option | Verdict |
| --- | --- |
| A writer's word keeps the grant | Argued only. A hostile writer with the stolen tablet could make itself an admin. So if no admin knew, there is no safe fix. |
| An admin who knew, and is back later, grants the role again by itself | Not built. It could overturn a later demotion or removal that the restore has also lost, and that has yet to come back. |

**Cost.** One Witness for each author of lost work under such a grant, and a reading of the space's log to make it.

**Tests.** `RestoredWorkStoriesTest.itStaysThoughItsGrantWasLostToo…`, all four cases of which I saw fail without the fix. `itsAuthorCannotSpeak…` guards against admitting too much.

## The fix of 0.4.0

"No safe fix" was too strong: it held only for members' words. Receipts prove a grant whoever shows them, even its own holder. If the removal has undercut it by then, an admin's next sync admits the grant itself. A revoked admin's saved removals stay in the same way.

**Tests.** `RestoredWorkStoriesTest.itStaysThoughItsGrantWasLostToo…` now demands the role too, and that an unsaved promotion is undone. `aNewcomerKeepsItsOwnGrantAndWorkOnlyIfTheGrantWasSaved` replaces `itsAuthorCannotSpeak…`, which demanded that saved work be held.
