# dates-4: restored work is held again once its witness is demoted

Status: open. No fix has been tried.

Two testers of the dates that travel each found it. The account and the proposal are theirs, and the cause is from reading the code.

One of them calls it seals-5. It is a gap in the fix of [thieves-4](bug-thieves-4-restore-holds-a-revoked-tablets-work.md).

**Cause.** `Testimonies.mayWitness` asks for the writer's present grant, so its word lapses with that.

**To try.** Count a word that was given under a writer's grant before that ended, as for a bundle.

**Script.** `known-bugs/run dates-4`
