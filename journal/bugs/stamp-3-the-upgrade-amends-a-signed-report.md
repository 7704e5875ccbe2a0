# stamp-3: the upgrade made a signed report amended

**Found** by the tester of the document fixes. On 0.4.0, two people each add a sentence after "Checked the vent.", and the merge is signed. After the upgrade it had a conflict.

**Cause.** The new sentence rules judge old merges again, and a sign-off settled nothing.

**Fix.** A sign-off settles the text merges in its past (`SignedTexts`). Nobody can sign beside a conflict, so this concerns only those that later rules raise.
It settles nothing in a text of which an edit has been held or admitted since, because the signer read other words.

**Tests.** `SignOffTest.aSignOffSettlesTheSentencesThatItSawMergedAndNoLaterOnes`, and the one after it.

**Cost.** A signed report with such a merge reads its history to list conflicts.
