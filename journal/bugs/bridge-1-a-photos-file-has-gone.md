# bridge-1: a photo whose file had gone blocked its report

Status: fixed.

The tester of the app and the device found it. Three photos were picked while the app was down, and one's file was deleted, as when a camera's card is taken out. The page then said for ever that the app was not running. Since [K38](k38-stranded-drafts.md) it also locked the form.

**Cause.** The page preferred the picked file to its own copy, and a browser reports an unreadable file just as it does a server that is down.

**Fix.** A photo that is sent again is read through first. If that fails, the copy is sent, and with no copy the page names the photo and goes on. The tester proposed reading one byte; that would miss a bad sector in the middle.

**Cost.** One more read of a photo, on a second try only.

**Tests.** `StrandedDraftsTest.aPhotoWhoseFileHasGone…` and `aPhotoWithNeitherFileNorCopy…`. I saw both fail without the fix.
