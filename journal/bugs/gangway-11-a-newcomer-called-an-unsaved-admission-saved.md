# gangway-11: a newcomer called an unsaved admission saved

Status: fixed.

**Found** by a tester, with `gangway-11-a-newcomer-calls-an-unsaved-admission-saved.py`. Its status had also counted no held edit.

**Cause.** What the saved records alone would hold was searched for only in the log.

**Fix.** The same test is put to the bundles that came ahead, and their held edits are counted.

**Test.** `SavedByAnyRoadTest.anAdmissionThatIsNotSavedIsNotCalledSavedAheadOfTheLog`.

**Cost.** None. `space held` still lists only the log; the document's own list has the rest.
