# field7-13: an erasure stops at a listing's 64th page

Status: fixed.

**Found** by a tester, with `field7-13-an-erasure-stops-at-a-listings-64th-page.py`. With a bucket that lists one key a page, 13 of an erased report's headers stay.

**Cause.** `S3Bucket.list` stopped at 64 pages, and returned that as the whole.

**Fix.** It reads to the end, and fails if that takes over its timeout or 64,000 keys. The erasure then counts as unfinished, and is tried again.

**Test.** `S3BucketTest.aListingInShortPagesIsReadToItsEnd`.

**Cost.** A prefix whose listing takes over 30 s is never finished, where before it shrank at each scrub.
