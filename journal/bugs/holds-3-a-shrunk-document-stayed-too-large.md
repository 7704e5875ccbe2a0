# holds-3: most ways of shrinking a document left it too large

Status: fixed.

**Found** by the tester of holds and snapshots, who also gave the causes: [K14](k14-a-shrunk-document-stays-unreadable.md)'s fix foresaw only removed rows and keys.

**Fix.** `Foresight` also counts a map or list that is written inside or over a row, and the pieces of an edit whose end has come. It passes over typed characters and increments too.

A long string that is going to be overwritten is merged as a short one, unless the overwrite followed held work and so may keep it as a rival.

**Cost.** More kinds of edit make a tablet try a large document again. The tester also saw, once, that a conflict about a huge removed list is too large to list.

**Test.** `ForesightTest.soDoesOneThatWasCutDownInAnotherWay`; I saw all six cases fail without the fix, and the three of `andOneWhoseLongStringsWereOverwritten`. The test that compares snapshots with and without foresight passed 6,000 random histories.
