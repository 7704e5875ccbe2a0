# mooring-9: a report was saved while its photo still waited

**Found** by the tester of the latest fixes. A salvage kept a photo for the next sync, but the tablet had become a reader. The report showed `saved`, and the office had no photo.

**Cause.** Only the device's status counted such files.

**Fix.** A document for which a file is kept, for a sync or for the next salvage, is at most `text_saved`. Those documents are part of `LogView`, so queries and the feed follow.

**Cost.** Two key look-ups for each view. A space's indexes read its documents again when that set changes.

**Tests.** `SalvageTest.aDocumentIsNotSavedWhileItsFileWaits` and `aDocumentIsNotSavedWhileItsFileIsKeptForTheNextSalvage`.
