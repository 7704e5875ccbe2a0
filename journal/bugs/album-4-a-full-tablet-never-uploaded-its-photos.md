# A full tablet never uploaded its photos

Status: fixed.

Found by an outside tester of attachments. With 25 MB free and news to download, five syncs stopped with "the disk is full" and sent none of 60 MB of photos.

A backlog of photos waited for the first pass to read all text, and on a full disk that pass always failed. A full tablet now leaves no backlog. A pass with unsent work also gives way to the upload if the disk fills while it runs.

Cost: on a full disk, the little that still comes in waits for the photos.

Test: `LastCopyStoriesTest.aFullTabletUploadsItsPhotosBeforeItStops`.
