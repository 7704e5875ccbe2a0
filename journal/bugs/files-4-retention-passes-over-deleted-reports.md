# files-4: retention passed over deleted reports in silence

**Found** by the tester of files. A deleted report of 2017 outlived the guide's commands, and a new member read its history.

**Cause.** Indexes hold only what shows, and no command made an erasure's list of deleted documents.

**Fix.** A query that makes a list reads each deleted document's last value, and lists those that pass its filter. The code that searches the indexes judges that value, so no second catalog is needed.
It never lists more than `--limit`, which may be what bounds an erasure. It counts those that it leaves out or cannot judge. A first fix only counted the deleted documents, and added `doc list --deleted --with-space`.

**Cost.** Such a query reads the feed and every deleted document of each space that it covers. An existing retention job now erases deleted documents too.

**Test.** `ErasureListTest.retentionJudgesDeletedDocumentsByTheirLastValues`.
