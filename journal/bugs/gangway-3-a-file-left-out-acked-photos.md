# gangway-3: a file left out photos after an access-only sync

**Found** by the outside tester of shipmates and sync files, who gave the cause. The file had the text and no photo, and nobody reported a problem.

**Cause.** Files left out every acked attachment, though only those that a courier had saved were meant.

**Fix.** A courier's receipts leave a note in the attachment's outbox entry, and only that keeps it out of files. Spaces that the device does not read [stay as they were](device-10-old-photos-in-every-file.md).
`ShipmateStoriesTest.aFileHasAnAckedPhotoUntilACourierHasSavedIt` failed before.

**Cost.** Photos that a courier saved before the upgrade go into files again, until the next receipts or a complete sync.
