# files-23: a refused delete downloaded the erased photo for ever

**Found** by the outside tester of files. A bucket that refused deletes cost 150 GB a day for one photo of 6 MB.

**Cause.** Each try read every pack, to learn whether other items need its parts.

**Fix.** A `PackDeletion` lasts through its tries, and remembers the ids in each pack. It still asks the store each time which are needed. `ColdStoriesTest.aRefusedDeletionIsTriedAgainWithoutADownload` failed before.

**Cost.** Those ids stay in memory until the deletion succeeds, and a restart downloads each pack once more.
