# mirror-gap: one bad page cost the rest of the log, and late sheets were never fetched

- **Found by** a tester who read the known limits. There was no script.
- **How it showed.** After a crash, one bad page in the log made the mirror cut off every later batch, or the founding refuse. And a record that it had copied without its sheets of keys never got them, so members of a founded cluster could lack a key.
- **Cause.** Rows cannot be replayed past a gap. A replica that gains a sheet shows nothing in its feed.
- **Fix.** A log with a gap counts as [a damaged store](field7-12.md), and is never cut. The mirror finds its records that lack sheets at each start, asks each replica for them in each round, and is level only once that one has answered. They are not marked as damage, because a sheet that never reached the cluster would then keep the mirror from ever being current.
- **Test.** `MirrorLogTest.afterACrashAllThatFollowsTheDamageIsKeptThoughTheHostIsGone`, which replaces the test that founding refuses, and `MirrorCurrencyTest.itFetchesSheetsOfKeysThatComeAfterTheirRecordEvenAcrossARestart`.
- **Cost.** A start reads the log entries of all access records. Each space with a missing sheet costs one request to each replica every 10 s.
