# With many held runs, a document refused every edit

Status: fixed.

**Found by** the tester of documents. Two shipmates took turns through 8,600 syncs, and one was removed. The other could not set a
field: the change was too large.

**Cause.** Each edit's mark named every run of held changes, and a run ended wherever the author's depths had a gap.

**Fix.** With the runs of [documents-10](documents-10-false-conflict-after-readding.md), gaps do not matter. A run ends only
at a change of the same author that is in effect, so this history takes one word.

**Test.** `UnseenEditsTest.oneWordNamesAllHeldChangesOfAnAuthorWhoTookTurns`.
