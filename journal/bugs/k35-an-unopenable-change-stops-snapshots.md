# K35: a change that nobody could open stopped a document's snapshots for good

Status: fixed, once its author is removed and it is held.

**Found** while hostile input was tested. A writer leaves a change under a key that nobody has. No snapshot was published again, and a warning about the key stayed, even after the writer's removal.

**Cause.** Publishing waited for the key of every bundle, held or not.

**Fix.** A held bundle whose key the publisher lacks is covered unread. The header names its epoch, so that an auditor who has that key passes over it too, and finds the snapshot true. If a change in effect is still waiting, nothing is
published so, and such a snapshot is false: otherwise a publisher could hide honest work that builds on a held change. A held bundle no longer raises the warning about keys, and a fetch does not ask for its key.

**A first try that failed.** I left such bundles uncovered, which needs no new field. But the vandal's next bundle was readable, honest edits named it as part of the frontier, and so every later snapshot covered the locked one anyway.

**Test.** `HostileMemberTest.andLetsASnapshotBePublishedThatOthersFindTrue`, seen to fail without the fix, and on that first try.
