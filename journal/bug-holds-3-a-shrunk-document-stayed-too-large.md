# holds-3: most ways of shrinking a document left it too large

Status: partly fixed. A document that is cut down only by overwriting long strings with short ones stays too large.

**Found** by the tester of holds and snapshots, who also gave the causes: [K14](bug-k14-a-shrunk-document-stays-unreadable.md)'s fix foresaw only removed rows and keys.

**Fix.** `Foresight` also counts a map or list that is written inside or over a row, and the pieces of an edit whose end has come. It passes over typed characters and increments too.

**Left.** An overwritten plain value may stay as a rival of an edit that could not see it, so it cannot simply be passed over; I did not try. The tester also saw, once, that a conflict about a huge removed list is too large to list.

**Test.** `ForesightTest.soDoesOneThatWasCutDownInAnotherWay`; I saw all six cases fail without the fix. The test that compares snapshots with and without foresight passed 6,000 random histories.
