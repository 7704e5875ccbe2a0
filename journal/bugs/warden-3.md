# A leaver read on in a space that the administrator lacked

**Found** by a tester, with the script `warden-3-a-leaver-reads-on-in-a-space-that-the-administrator-lacks.py`.

**How it showed.** A space was founded by one who had not heard of a third administrator. The third dropped a reader of `*`, who read on there, and the third was not told.

**Cause.** No list of all spaces existed.

**Fix.** `SpaceList` keeps one in the directory. An administrator who lacks a space is told by `status`, by a roster's plan and by `form publish '*'`. It does not found that space again, and leaves the invitations of those with a role there to others.

**Test.** `RivalSpacesTest.anAdministratorWhoLacksASpaceIsToldAndDoesNotFoundItAgain` and `DeadLinksTest.aReaderOfEverySpaceWaitsForAnAdministratorWhoHasThemAll` failed without the fix.

**Cost.** One note in the directory for each sync that finds new spaces, and none with one administrator. A space that 0.6.0 founded is listed once an administrator on this release has it.
