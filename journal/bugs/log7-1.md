# A newcomer was up to date without a saved report

Status: fixed.

**Found** by a tester, with `log7-1-a-newcomer-is-up-to-date-without-a-saved-report.py`. A metered newcomer met a shipmate who was behind, and then said "up to date" as of its earlier sync, with nothing left out.

**Cause.** The meeting made the space whole, and `Scheduler` then worked out anew what was left out, while it kept the old time. A plain sync did the same if a meeting came between its last round and its result.

**Fix.** A shipmate ends joining only if the device then has every document that the cluster named (gangway-5). A partial sync may only add to what is left out. A sync names a space whose joining a shipmate ended after its last read.

**Test.** `HoldingStoriesTest.aMeetingTakesNothingOffWhatASyncLeftOut`, which failed without the fix.

**Cost.** The background state goes on naming the space until the next whole sync, at most five minutes later.
