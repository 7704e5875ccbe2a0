# hatch-5: restoring an unknown name created a report

**Found** by the tester of the local API, with `POST /edits` and `"deleted": false`.

**Cause.** With nothing to restore, the edit was empty, and an empty edit creates its document.

**Fix.** It is refused as `POST /restore` is, with or without `seen`.

**Test.** `EveryCallTest.restoringAnUnknownNameCreatesNothing`.
