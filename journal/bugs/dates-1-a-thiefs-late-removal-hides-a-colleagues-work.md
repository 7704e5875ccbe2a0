# dates-1: a thief's late removal hid a colleague's work at sea

Status: fixed. It came with the fix of [checks-2](checks-2-members-differ-during-a-demotion.md).

A tester of the dates that travel found it, and proposed either half of the fix. A revoked admin removed a colleague, whose saved report a member had by file. When her next edit came aboard, the report was held.

**Cause.** The discounted removal opens a case against the colleague. Her next edit made the member give its word, which named nothing that came from a shipmate.
The same happened once an admin had overruled the removal, which then suspends her.

**Fix.** While the removal is only discounted, no member's word counts against its target: a revoked device's late records are to change nothing that members show.
Once the records themselves suspend her, her later edits are held as in any suspension. But a word then names all that was here before the removal, wherever it came from.

**Cost.** No device can tell this from an honest removal whose author was revoked before it reached the cluster. The edits of such a removal's target then show at sea, with a warning, until an admin overrules the removal or the replicas date them.
After the overruling, only those show that some member had before it got the removal.

**Test.** `LateWorkStoriesTest.aRevokedAdminsRemovalHidesNoWorkThatCameFromItsTarget`. I saw both cases fail without the fix.
