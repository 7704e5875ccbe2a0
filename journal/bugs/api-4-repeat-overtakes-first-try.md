# api-4: a repeat that overtook its first try made the edit twice

Status: fixed.

**Found by** the tester of the local API, by pausing the process: 30 increments counted 42.

**Cause.** Only a repeat looked for an earlier try. If it got the lock first, the first try made the edit again.

**Fix.** With an id, every try looks ([app-2](app-2-equal-writes-taken-for-one.md)). Without one, an edit that a
repeat makes is marked so, and an equal first try is then refused. It is not answered with that change: it might be
another caller's write, which would be lost in silence. A real first try has no one waiting for its answer.

An older test had an equal `editAt` count again after a repeat had made the edit. That is this bug's order of
calls, so it now checks that two equal first tries both count.

**Test.** `SeenVersionTest.aFirstTryThatItsRepeatOvertookIsRefused`.
