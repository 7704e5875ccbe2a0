# gangway-8: a restore held a report that the revoker had shown

**Found** by the tester of meetings and sync files. An admin on 0.3.0 had a saved report, and revoked its author, but could not finish a sync beside an upgraded member. After a restore and its own upgrade, the report was held.

**Cause.** The report went up again behind the revocation. Only receipts could then keep it, and 0.3.0 collects none. Nor does a sync that breaks off.

**Fix.** An admin's removal keeps what the cluster had given it when it revoked the author itself. It could admit that anyway, so nobody gains a right. It notes the heads before a loss makes those bundles undated again.
Reading the positions that 0.3.0 noted was rejected, since a log can be renumbered.

**Test.** `RestoredWorkStoriesTest.whatItsRevokerHadFromTheClusterStaysWithoutReceipts` failed before where the carrier is back first, as did the tester's script.

**Cost.** One small row for each such case. If another admin records the removal first, the work is still held and reported: [ledger-22](ledger-22-old-records-forge-dates.md).
