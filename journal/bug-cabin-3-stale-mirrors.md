# cabin-3: a build from before the mirror could still write a mirrored store

Status: fixed. It came with the fix of [TABLETS-9](bug-tablets-9-rot-that-nothing-noticed.md).

Found by the tester of the newest device fixes. I had left the store's version at 3, since no release has that. But ac9f765e does, and it writes rows without their mirrors. The present build then believed
the stale mirrors: syncs never ended, and an unsent edit showed as saved.

**Fix.** The version is 4, which that build refuses.

`SqliteVersionTest` checks that a newer version is refused. It has no case of its own, which would only repeat the number; the tester's script shows it with both builds.
