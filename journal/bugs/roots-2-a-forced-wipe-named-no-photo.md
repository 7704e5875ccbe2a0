# A forced wipe named no lost photo

Status: fixed.

Found by an outside review of the design. A tablet that the recovery key had revoked with `--erase --force` destroyed an unsaved photo, and did not say so.

The message counted changes, and a header has none. It now counts the unsaved attachments that are here, and names their authors. It costs nothing outside a wipe.

Test: `LastCopyStoriesTest.aForcedWipeCountsUnsavedPhotos`.
