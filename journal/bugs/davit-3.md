# davit-3: two callers both created one report

**Found** by a tester of the clients. Of 100 pairs of `PUT`s with no `seen`, sent at once, 45 to 65 both got 200, and equal ones doubled their rows (not our figures).

**Cause.** Finding the name free and writing were two steps, with the device's lock released between them.

**Fix.** The local API makes its creations one at a time.

**Test.** `LocalApiTest.ofSeveralCallersThatCreateOneNameAtOnceOnlyOneDoes`, which fails without the lock.
