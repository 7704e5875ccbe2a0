# A salvage dropped a preview, and named nothing

Status: fixed.

Found by an outside tester of attachments. The report of lost attachments looked at the file's chunks, and not at the preview's. It now looks at both, at no cost outside a salvage.

A file now counts as saved only with its preview, so the report stays `text_saved` until it is attached again. From then on no sync names the header that was given up as left out.

Test: `SalvageTest.aRottenPreviewIsNamed`.
