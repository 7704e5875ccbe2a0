# chart-4: the audit called a slow replica a loss

- **Found by** a tester, with `chart-4-the-audit-calls-a-slow-replica-a-loss.py`.
- **How it showed.** "The host has lost data", of a third replica behind a slow link.
- **Cause.** A voting replica was given 5 s to copy what the other two had.
- **Fix.** A sample that a replica does not know is lost only if its log of that space is as long as the mirror's, so that it lists the item, or as long as each live peer's, so that it has nothing to copy. Otherwise it is unanswered. A longer allowance would only have moved the limit.
- **Test.** `AuditStoriesTest.aReplicaThatIsStillCopyingIsNeitherClearedNorAccused`.
- **Cost.** One node that drops items from its log too, while its peers keep them, is named and never cleared, but gets status 75 and the lesser alert.
