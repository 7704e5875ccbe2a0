# `equal` and `startsWith` depended on how stored accents were composed

Status: fixed.

Found by the tester of documents. It is the same bug as [office-12](office-12-filters-and-accents.md), which
has the cause, the fix and the test.
