# bollard-4: a report stayed `text_saved` after a file had brought its old photo

**Found** by the tester of meetings and files. A metered tablet had left out a photo of 0.3.0, and got it from a shipmate's file. Its syncs went on saying that they left out attachments.

**Cause.** Only a download from the cluster took back the note that a bundle lacks its parts.

**Fix.** That step is now `Coverage.settle`, and reading a file takes it for each space of which it had parts.

**Test.** `DamageStoriesTest.aFileThatBringsAnOldPhotoEndsTheWaitForIt`.

**Cost.** Such a file makes the device look at each of the space's bundles that lack parts.
