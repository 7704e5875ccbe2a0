# chart-5: the audit called an outage of the buckets a loss

- **Found by** a tester, with `chart-5-the-audit-calls-an-outage-of-the-buckets-a-loss.py`.
- **How it showed.** "The host has lost data" while both buckets answered 503.
- **Cause.** A node said "damaged" both of a pack that is lost and of one that is out of reach.
- **Fix.** To a replica or a mirror that asks for a second look, as an audit does, a pack that is out of reach is pending. The sample ends as unanswered.
- **Test.** `AuditStoriesTest.coldChunksAreCopiedAndThenReadFromTheBuckets`.
- **Cost.** None in the format. A node of 0.6.0 is still accused.
