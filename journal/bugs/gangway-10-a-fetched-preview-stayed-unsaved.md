# gangway-10: a fetched preview stayed unsaved, and defeated `--erase`

Status: fixed.

**Found** by a tester, with `gangway-10-a-fetched-preview-stays-unsaved-and-defeats-erase.py`, after a restore that had lost nothing.

**Cause.** A header's id was only ever worked out as an original's, so a preview never got its own, and nothing could save it again.

**Fix.** `HeaderFetch` tries both. Each complete sync asks again for the headers of unsaved files that have none, which mends what 0.6.0 fetched.

**Test.** `SavedByAnyRoadTest.aFetchedPreviewIsSavedAgainAfterARestore`.

**Cost.** One more round trip for a preview. While the host lacks such a header, each sync asks for it.
