# dates-5: a restore held work of a demoted and revoked tablet

Status: fixed. It was a gap in the fix of [thieves-4](thieves-4-restore-holds-a-revoked-tablets-work.md); 0.2.0 has it too.

A tester of the dates that travel found it. After a restore the administrator demoted a tablet and revoked it. Its saved report stayed held, though a writer knew it to be saved.

**Cause.** `LostWork.markFor` gave no mark if a device had two open cases, lest a word on one let in what was late for the other. So nothing was admitted later.

**Fix.** A removal has a mark for each case that it settles. Work is admitted once it is spoken for in the removal's own case, and in each other that would have held it.

**The same mistake elsewhere.** So it was for a suspended tablet that is revoked, and for two demotions.

**Cost.** 32 bytes for each further case, and a Witness for each.

**Tests.** `RestoredWorkStoriesTest.itComesBackIfItsAuthorIsRevokedOnTop…`, both cases of which I saw fail without the fix. `whatWasLateForADemotionStaysHeld…` guards against admitting too much.
