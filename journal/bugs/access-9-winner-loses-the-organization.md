# The winner of a mutual revocation stopped being an administrator

Status: fixed.

The tester of access had the loser revoke the winner at sea, and hand that to a third administrator. The entry was
rightly late, yet the winner could found no more spaces, and nobody was told.

**Cause.** `org revoke` also removed its target from the directory at once, and removals know nothing of lateness. See
[the shared cause](access-4-two-authorities.md).

**Fix.** It no longer does. Such removals by 0.2.0 are stored and may still arrive, so each administrator's complete sync
grants the directory again to any administrator that the list has nothing against. If none is left in it, the recovery key's sync does.

Seed 500 of the simulation crashed my first version, which tried that grant while a record of the directory was damaged.

**Cost.** None measured.

**Test.** `DirectoryTest.theFirstAtTheClusterStaysAnAdministrator`, with a loser of either build.
