# signal-3: going back wrote a figure that the version never showed

**Found** by the tester of the local API. A version showed 10 while an edit to 4 was held. After that was admitted, reading the version or going back to it gave 4.

**Cause.** A version's name says which changes were held in it. Edits honoured that, but `readAt`, `readVersions` and `backTo` kept only its heads.

**Fix.** All three leave out what was held then. They also leave out what is held now, so that going back revives no held work.

**Test.** `UndoBesideOtherWorkTest.goingBackAfterAnAdmissionGivesWhatThatVersionShowed`.

**Cost.** A list of versions merges each such version afresh. A name that another device gave out has no note here, and is still read with what is held now.
