# office-2: a cut sync spread half of an imported document

Status: fixed.

**Found by** the tester of office work. A link dropped 5 MB into a document of 7.5 MB. A third device then showed 966 of
1,500 entries as saved and up to date. One undo after an import left a like mixture.

**Cause.** The import's changes were one transaction only on the importer. Nothing told others that they belong together.

**Fix.** Each but the last ends with a `PieceMark`, attachments included. The machinery that keeps held changes out of a
document until something builds on them (`HeldTips`) now does the same for pieces. So the old value shows, with a warning,
and can be edited, until the last change brings all of them in. Lists, fetched documents and verified exports leave
unfinished pieces out too, and no snapshot is published meanwhile. Undo takes the pieces as one edit.

The importer cannot build each piece on the stored document any more, since that hides the earlier ones. It now drafts
and encrypts all of them on a copy, and stores them afterwards. So every refusal comes before the first write.

A device for which the document is too large shows no value, and does not keep pieces back: they might not fit in its memory.

**Cost.** 7 bytes a piece. The pieces wait in memory, and all are applied in one step. Imports by earlier releases have no marks.

**Tests.** In `LargeImportTest`: `untilItsLastChangeArrivesTheOldValueShowsAndCanBeEdited`,
`aNewDocumentDoesNotShowWithoutItsAttachments` and `oneUndoTakesAllOfItBack`.
