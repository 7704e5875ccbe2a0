# office-4: five imports that changed one number made a document too large for tablets

Status: fixed.

**Found by** the tester of office work, with a text of 780,000 characters and a heap of 128 MB.

**Cause.** That of [office-3](office-3-large-import-replaces-everything.md). Each import erased the text and typed it
again, and erased characters stay in the state.

**Fix.** The same: such an import now writes the one number. A document that has already grown does not shrink.

**Test.** `LargeImportTest.aCorrectedFileWritesOnlyWhatDiffersAndSoMergesWithOtherWork` checks that one changed cell
beside a long text makes one change.
