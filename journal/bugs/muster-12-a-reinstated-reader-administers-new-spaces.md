# muster-12: a reinstated reader administered new spaces

**Found** by the tester of people and sign-off. An administrator's tablet was revoked, reinstated and not promoted. A roster could give it no role, yet it was an admin of each new space.

**Cause.** Only `readmitAdministrators` knew that a reinstated device waits to be promoted. All else went by its old appointment.

**Fix.** `Directory` gives such an entry without its appointment until the device is a member of the directory again, so every caller sees the same. It costs nothing.

**Test.** `DirectoryTest.aReinstatedAdministratorFollowsTheRosterUntilItIsPromoted` failed before.
