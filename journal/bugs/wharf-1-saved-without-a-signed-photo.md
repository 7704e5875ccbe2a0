# wharf-1: a report was `saved` without the photos that were signed

**Found** as a tester's lead, and repeated with two apps and a cluster.

**How it showed.** An approver signed a report with 12 photos, removed them, and was killed once the text was acked. The office said `saved`, though only that tablet could issue the signed version.

**Cause.** A device that lacks an attachment's header judged by the files that the document shows now.

**Fix.** The files of each sign-off that is not withdrawn count too, also if it was replaced or the document is deleted (`SignedFiles`). If the history cannot be read, the status is `text_saved`.
Counting every file that was ever attached was shorter, but a blurred photo that was removed before signing would then keep a report unsaved for good once its tablet is lost.

**Tests.** `PhotoStoriesTest.aReportIsNotSavedWithoutThePhotosThatWereSigned`, and the seeded `randomReportsWaitForJustThePhotosThatTheyShowOrThatWereSigned`. Both failed without the fix.

**Cost.** The status of a signed document that is otherwise saved reads its history once more. Signed versions are merged only if some file of that history is unsaved.
