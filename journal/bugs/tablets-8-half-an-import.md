# One failed write synced half a document to everyone

Status: fixed.

Found by the tester of tablets: after one EIO on `bodies.1`, 90 of an imported document's 100 fields
reached the office as a sound document. It is the same bug as [office-1](office-1-half-an-import.md),
which has the cause, the fix and the test.
