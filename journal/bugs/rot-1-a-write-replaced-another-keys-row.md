# rot-1: a new bundle replaced an unsent one whose key had rotted into its own

Status: fixed.

**Found by** the fixer of [locks-3](locks-3-salvage-gave-up-intact-work.md), by reading, and then with that bug's script and a few more edits before the salvage.
The search tree's copy of an unsent bundle's key rotted from position 3 to 7. The tablet sealed four more bundles, and the salvage then gave up the intact one.

**Cause.** The write of position 7 found the rotten key, and replaced that row's value. A deletion would hit such a row likewise.

**Fix.** Before it writes or deletes a body or private row, each engine compares the key with the own key of the row that the search finds. If they differ, the write fails and names `device salvage`.

**Cost.** One more search for each such write, which I did not time.

**Tests.** `SqliteEngineTest.aWriteToTheKeyThatAnotherHasRottedIntoLeavesThatRowAlone`, which I saw fail without the fix, and `AndroidTest.aRowWhoseKeyHasRottedInTheTreeIsDisputedAndFoundAgain`.
