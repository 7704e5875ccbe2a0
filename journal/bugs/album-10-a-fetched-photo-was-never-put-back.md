# A photo that came before its header was never put back

Status: fixed.

Found by an outside tester of attachments. An office fetched a photo on demand before a sync brought its header. After a restore it said that it had no copy, and freeing deleted the last one.

The header's row went to "left on the cluster" with no look at the parts, and the check for losses trusted the row. Both now look at the parts, which also puts an earlier release's rows right when a loss shows.

Cost: one more read of the header for each attachment that a sync leaves out.

Test: `LastCopyStoriesTest.partsThatCameApartFromTheirHeaderArePutBack`.
