# cleat-1: no new report after a restore

**Found** by the tester of the newest fixes on devices. On a restored tablet at sea, *New report* locked the form and stored nothing. No release had it.

**Cause.** Since [signal-10](signal-10-a-retry-counted-twice-after-a-restore.md), a copied folder refuses a write with an id unless its version has the folder's mark.
The empty version got no mark, and the page created a report with `seen: []`.

**Fix.** The empty version is marked like any other. The page reads the mark from `/state` once, and drafts it before the first try.
An import tells a new document by its heads without the mark.
Taking every write of the empty version was shorter, but a creation that is sent again would then double its rows.

**Test.** `LateRetryTest.itStartsADocumentAtOnceButNoneASecondTime`. `RestoredPageTest` has the page's part, in a browser, and fails if the page does not read the mark.

**Cost.** One more local request for each new report. Until a copy has synced, a document that does not exist has one id in `heads`.
