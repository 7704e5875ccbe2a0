# edits-9: a deleted report's conflict left out the edit that it was about

Status: fixed.

**Found by** the tester of edits. Cy edits a finding while Bo removes it and deletes the report. The conflict offered the deletion, or the report without the finding.

**Cause.** A deleted document lists one conflict, which offered only the plain value. The edit was in a conflict beneath that.

**Fix.** Each outcome beneath that is by an unseen change becomes one more version of the whole document, up to 16. Choosing one restores the document and makes that choice inside it.

**Test.** `CrossedWorkTest.aDeletionsConflictOffersAnEditInsideWhatTheDeleterHadRemoved`, seen to fail first.
