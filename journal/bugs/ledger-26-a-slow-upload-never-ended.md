# ledger-26: an upload that was slower than the scrub's grace never ended

**Found** by the tester of the known issues, as one of three leads in this journal. A story confirmed it: 5 MB in short, thin connections went up in 11 simulated minutes, but not in 30 once the grace was 90 s.

**Cause.** Until its header comes, nothing needs a file's chunks. The scrub deleted each a grace after it first saw it, however the upload advanced.

**Fix.** If an index part that was idle in an earlier pass has gained a chunk, the scrub spares all of its payer's parts in that space for another grace. Sparing only that index's chunks would not do, as a large file has several.
A file of up to 1 MiB has no index, and must still go up within one grace. The grace must also be longer than the scrub's period, as the default 30 days and 7 are.

**What failed.** I first restarted a part's time whenever an uploader offered it. The story still failed, probably since a device on short links offers only what it has not seen in place.

**Cost.** Such a device's other idle parts stay longer, and count against its quota. Each pass reads two more rows for an idle part.

**Test.** `SlowUploadStoriesTest`.

## The other two leads

- **The wait that ops-12 left** is the documented one. `MoveStoriesTest.aRestoreBesideADeadOutsiderNamesItAndWaitsOnlyUntilItIsDeclaredLost` passed with no change.
- **A large eviction** is no hang. In one run, `space unfollow --free` deleted 1 GB of attachments in 7.8 s, start-up included, on 32 cores with a load of 60. It holds the device's lock for that long.
