# chisel-15: A held report could not be restored until another was

**Found by** the tester of imports, forms and the app.

**How it showed.** A removed tablet had imported three reports from one file. *Restore held edits* was refused for all but the first.

**Cause.** A bundle holds one report's end and the next one's start. An end is not admitted without its start, and the page names only its own report's bundles.

**Fix.** With `other_documents`, the call admits the earlier parts too (`Workspace.withEarlierPieces`). The refusal uses the same search, and so names all that is missing.

**Test.** `LargeImportTest.whatWasSentWithItsEndIsAdmittedWithAllOfIt`.

**Cost.** Restoring a file's last report can restore all before it. The page's question says that others return too.
