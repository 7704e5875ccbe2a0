# cabin-3: a build from before the mirror could still write a mirrored store

Status: fixed. It came with the fix of [TABLETS-9](tablets-9-rot-that-nothing-noticed.md).

Found by the tester of the newest device fixes. I had left the store's version at 3, since no release has that. But ac9f765e does, and it writes rows without their mirrors. The present build then believed
the stale mirrors: syncs never ended, and an unsent edit showed as saved.

**Fix.** The version is 4, which that build refuses.

Test: `SqliteVersionTest.aWrittenFileIsTooNewForABuildWithoutMirrors`, for a new file and for those of versions 2 and 3. A second reader added it, and saw all three fail with the version back at 3.
The test beside it checks that a newer version is refused. Only the tester's script runs both builds.
