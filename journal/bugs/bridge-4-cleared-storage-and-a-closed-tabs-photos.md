# bridge-4: "This browser keeps them" of photos that were gone

Status: fixed.

The tester of the app and the device found it. One tab took over a closed tab's photos while the app was down, and the browser's storage was cleared. The page stored the draft again, without the photos, and said that it kept them.

**Cause.** A tab that takes a draft over has no picked files to store again, and judged by the draft's record alone.

**Fix.** After storing a draft again, the page names and gives up each photo that has neither a copy nor a readable file. The question waits behind the files that are still being stored, or it would give up a photo that is on its way.
At first I only marked such a photo, and left it in the queue. The tester's script still failed: the warning went on saying "keeps them" beside the remark.

**Cost.** None.

**Test.** `StrandedDraftsTest.aPhotoWithNeitherFileNorCopy…`, which I saw fail without the fix. It deletes the file where the tester's script closes the tab.
