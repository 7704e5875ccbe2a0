# edits-8: after a space was freed, `seen` named another text

Status: fixed.

**Found by** the tester of edits. A write's answer names the version that its author saw, through a private row that says what was held. Freeing the space deleted that row, so the same id then meant "nothing was held", and a splice overwrote the wrong letters.

**Fix.** Freeing keeps those rows. They hold only ids. A device that is restored from an older backup has no row either, so the id of one of its own changes that has a `SeenMark`, and no row, is refused as a version while work is held there.
If that work was also admitted before the write arrives, the id is taken for the present version.

**Tests.** `SeenVersionTest.aWritesAnswerNamesTheSameTextAfterItsSpaceWasFreed` and `andIsRefusedOnABackupFromBeforeIt`, both seen to fail without the fix.
