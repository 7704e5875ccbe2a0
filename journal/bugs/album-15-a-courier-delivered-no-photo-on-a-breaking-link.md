# A courier delivered no photo on a breaking link

Status: fixed.

Found by an outside tester of attachments. Over a link that broke every 100 kB, a courier sent 9 MB and stored no chunk.

A chunk is just under the size at which a frame was closed, so each frame had two, and a courier sends only whole frames. A file's frames now close at 16 KiB.

Cost: two to four times as many signatures in a file. Files that an earlier release wrote keep their frames.

Test: `StuckPhotoStoriesTest.aFilesFramesHaveOneChunkEachAndSayWhoseItIs`.
