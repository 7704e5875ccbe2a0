# The feed left out a document's second held edit

Status: fixed.

Found by the tester of documents. A document had one held edit, a sync brought another, and the next page of the
feed was empty.

The feed lists a document when a digest of what it shows changes. A held edit is in neither the value nor the
heads, and the status was already `HELD`. The digest now also has the number of the document's held bundles. It
is unchanged for a document that has none, so no feed lists everything again.

Cost: one scan of a document's positions when it is examined, only in a space that has held bundles.

Test: `HeldFeedTest`.
