# dates-3: a restore undoes a revoked admin's saved grant

Status: open. No fix has been tried.

A tester of the dates that travel found it. The account and the proposal are theirs, and the cause is from reading the code.

It is a gap in the fix of [thieves-4](bug-thieves-4-restore-holds-a-revoked-tablets-work.md); 0.2.0 has it too. The grant comes back after the revocation, so the restored replicas call it late.

**Cause.** A writer's word for lost work names bundles, and no records.

**To try.** Let an admin's word speak for the grant, and a writer's for the bundles under it.

**Script.** `known-bugs/run dates-3`
