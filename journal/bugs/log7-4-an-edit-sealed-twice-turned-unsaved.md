# log7-4: a saved report turned unsaved beside a restored tablet

Status: fixed.

**Found** by a tester's recorded load, and shown by `log7-4-a-saved-report-turns-unsaved-beside-a-restored-tablet.py`. It was one cause of quoin-2.

**Cause.** The restored tablet sealed a saved edit again, and a status asked whether any unsaved *bundle* named the document.

**Fix.** `TextStatuses` passes over a bundle whose changes to the document are all in saved ones that have effect. Two sealings follow the same bundle, so only later ones are read.

**Test.** `SavedByAnyRoadTest.anEditThatIsSealedAgainStaysSaved`.

**Cost.** The status of a document with an unsaved bundle reads that, and up to 64 saved ones since its author's last. The device's count of unsaved changes still includes the second copy.
