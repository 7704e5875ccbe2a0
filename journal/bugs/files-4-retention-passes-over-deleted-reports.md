# files-4: retention passed over deleted reports in silence

**Found** by the tester of files. A deleted report of 2017 outlived the guide's commands, and a new member read its history.

**Cause.** Indexes hold only what shows, and no command made an erasure's list of deleted documents.

**Fix.** A query that makes a list says how many deleted documents each space has, and `doc list --deleted --with-space` lists them. Queries still cannot filter them by their last values, which would need a second catalog.

**Cost.** Such a query reads the feed of each space that it covers.

**Test.** `ErasureListTest.whatChangedIsRefusedAndWhatIsPassedOverIsNamed`.
