# edits-8: after a space was freed, `seen` named another text

Status: fixed.

**Found by** the tester of edits. A write's answer names the version that its author saw, through a private row that says what was held. Freeing the space deleted that row, so the same id then meant "nothing was held", and a splice overwrote the wrong letters.

**Fix.** Freeing keeps those rows. They hold only ids. A device that is restored from an older backup has no row either, so the id of one of its own changes that has a `SeenMark`, and no row, is refused as a version.

My first version of that checked only when the name was not the present version's, and a script showed the wrong letters overwritten once the work had also been admitted. Now a document with such marks gives out no
bare names, so a bare one is rare there, and is always checked against the history. That costs a private row for each edit of such a document.

**Tests.** `SeenVersionTest.aWritesAnswerNamesTheSameTextAfterItsSpaceWasFreed` and `andIsRefusedOnABackupFromBeforeIt`, both seen to fail without the fix. The admitted form was seen to fail as a script.
