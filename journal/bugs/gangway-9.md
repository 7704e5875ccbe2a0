# A form was "retired in every space", but not on a freed ship

Status: fixed.

**Found** by a tester, with `gangway-9-a-form-retired-everywhere-stays-on-a-freed-ship.py`.

**Cause.** `StoredForms.retireIfAny` found no version in a space that was behind, and that passed for "not there".

**Fix.** It goes through `Documents.requireWhole`, so the ship is named as missed, with what to do.

**Test.** `HoldingStoriesTest.inAFreedSpaceNoFormIsRetiredOrPublishedAndNoNameTaken`, which failed without the fix.

**Cost.** The office must follow that ship, sync, and repeat the command.
