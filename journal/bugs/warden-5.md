# The unchanged roster invited a revoked person again

**Found** by a tester, with the script `warden-5-the-unchanged-roster-invites-a-revoked-person.py`.

**How it showed.** After `people revoke`, the same file awaited her device again, and `invitation make` gave her a link that worked.

**Cause.** The plan looked for a revoked device of that name, and not at the person's revocation.

**Fix.** Her device gets a link only if `invitation make` names it. The plan and `status` say so. It is worked out from the order of the notes, so it holds for a roster that 0.6.0 applied too.

**Test.** `DeadLinksTest.theUnchangedRosterGetsARevokedPersonALinkOnlyByName` failed without the fix.

**Cost.** Someone who is hired again is invited by name, once for each device.
