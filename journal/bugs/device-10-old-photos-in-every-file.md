# device-10: a removed tablet put its old photos into every sync file

Status: fixed. It came with the fix of K22.

Found by the tester of device fixes. A device keeps offering its last bundle in a space that it has left, so that bundle stays in the outbox, and files carried all of the outbox.
The last fix of TABLETS-7 would have done the same for unfollowed spaces.

**Fix.** Files leave out acked bundles of spaces that the device does not read.

Test: `SavedStoriesTest.ackedWorkThatNoSyncWillCoverIsLeftOutOfFiles`, which I saw fail first.
