# log7-6: an online office held a saved report

Status: fixed.

**Found** by a tester's recorded load, and shown by `log7-6-an-online-office-holds-a-saved-report.py`. A courier delivered a witness's word against a revoked tablet, and the office hid a report that it had seen saved. If the link dropped, it stayed hidden.

**Cause.** The office could answer from its receipts, but did so only late in a whole sync.

**Fix.** It answers in the transaction that stores such a word from the cluster.

**Test.** `SavedByAnyRoadTest.aWitnessFromSeaHidesNoReportThatWasSavedHere`.

**Cost.** A device that catches up may answer a word that a later record has already settled, which is one needless record.
