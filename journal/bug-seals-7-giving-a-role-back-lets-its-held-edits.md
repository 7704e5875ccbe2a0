# seals-7: giving a role back lets its held edits in

Status: open. No fix has been tried.

A tester of the dates that travel found it. The account and the proposal are theirs, and the cause is from reading the code.

It is older than those dates. A demoted writer's late edit is held, and the administrator, who has never seen it, makes him a writer again. The edit then overwrites the report, with no warning.

**Cause.** `Rights.openDemotions` drops a demotion that a later grant has raised, so nothing ends the first grant.

**To try.** Keep the case open for what was written under the earlier grants, and close it as usual.

**Script.** `known-bugs/run seals-7`
