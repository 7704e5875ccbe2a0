# fairlead-3: `status` says that everything is saved after an undo lists a lost photo again

Status: fixed, by [one rule](status-from-what-the-document-shows.md).

**Found** by the tester of the latest fixes: attach, replace, rot a chunk of the first photo, salvage, undo. The report rightly stays `text_saved`, but neither `status` nor a salvage names the photo. It is what remains of gimbal-6, and no regression.

**Cause.** `BacklogSalvage.reportLostAttachments` notes only files that are listed during the salvage.
