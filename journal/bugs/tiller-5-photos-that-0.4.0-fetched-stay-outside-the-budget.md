# tiller-5: photos that 0.4.0 fetched in a freed space stayed outside the budget

**Found** by the tester of upgrades. With a budget of 0 all stayed, and none was counted.

**Cause.** Only a download gave such a file its row (bilge-9).

**Fix.** Once for each freed space, `EarlierDownloads` reads its fetched documents, and gives a row to each of their files that is all here.

**Rejected.** Deleting every part that no item names. A part does not tell its document, so a pinned photo would go too.

**Left.** A file that no fetched document shows at that time, as when its snapshot is of 0.4.0, counts only once the space is followed. Freeing again deletes it.
`known-bugs/run tiller-5` shows that with a photo that a later fetch replaced. No version that the device shows then names its parts.

**Cost.** One read of each such document, at the first sync.

**Test.** `LooseFilesTest.aPhotoThatAnEarlierReleaseFetchedCountsAfterASync` failed before.
