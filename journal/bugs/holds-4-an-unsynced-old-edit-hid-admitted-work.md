# holds-4: an edit of 0.1.0 that was first synced after the upgrade hid admitted work

Status: fixed.

**Found** by the tester of holds and snapshots, who also gave the cause and the fix. [K2](k2-an-unmarked-edit-hides-admitted-work.md)'s fix supplies a missing mark only in bundles of the earlier kind, and this release sealed what an earlier one had left into the new kind.

**Fix.** Such a backlog can be told by its head, which does not count its pages. It takes no new change, and is sealed as the earlier kind. Until then its changes are read with the same marks, in case the admission comes first.

**Left.** A salvage of a damaged backlog writes it anew, and so forgets which release made it. [holds-5](holds-5-the-upgrade-reopens-settled-conflicts.md) now applies to such edits too.

**Test.** `UnmarkedEditsTest.soIsOneThatWasStillUnsealedAtTheUpgrade`. I saw both cases fail without the fix.

**A check had to change.** `release/mixed-fleet` failed: an old tablet's counter moved after it met an upgraded writer. What it got was that writer's edit from before its upgrade, which its own release made and can merge. The check
could not tell the two edits apart, since each added one. The new release's edit now adds 100, and must not show.
