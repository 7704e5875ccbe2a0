# A salvage dropped a preview, and named nothing

Status: partly fixed.

Found by an outside tester of attachments. The report of lost attachments looked at the file's chunks, and not at the preview's. It now looks at both, at no cost outside a salvage.

Still open: the document then counts as saved without its preview, and later syncs say that they left out some attachments.

Test: `SalvageTest.aRottenPreviewIsNamed`.
