# tally-2: a query said "saved" beside an unsaved photo

**Found** by the outside tester who checked a record of requests, and who gave the cause. A tablet got a shipmate's unsaved photo after its header. The document said `text_saved`, while queries kept `saved` and the feed listed nothing.

**Cause.** A status depends on which files are here. The catalog compared only the log, in which nothing had changed.

**Fix.** It also keeps the positions of the unsaved headers and old bundles whose files are not here, and reads a document again when one of those changes. That serves the view of all spaces too.
`LastCopyStoriesTest.aQueryNoticesAnUnsavedPhotoThatComesAfterItsHeader` failed before.

**Cost.** After a write, the catalog reads the space's unsaved headers.
