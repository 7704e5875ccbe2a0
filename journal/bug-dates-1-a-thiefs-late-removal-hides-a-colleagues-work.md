# dates-1: a thief's late removal hides a colleague's work at sea

Status: open. No fix has been tried.

A tester of the dates that travel found it. The account and the proposal are theirs, and the cause is from reading the code.

It came with the fix of [checks-2](bug-checks-2-members-differ-during-a-demotion.md).

**Cause.** The discounted removal opens a case against the colleague. Her next edit makes the member give its word, which names nothing that came from a shipmate.

**To try.** Give no word about a suspension that a revoked device caused, or name all that was here before it.

**Script.** `known-bugs/run dates-1`
