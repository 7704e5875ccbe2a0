# chart-6: the audit accused a new host of what it was never given

- **Found by** a tester, with `chart-6-the-audit-accuses-the-new-host-of-what-it-never-had.py`.
- **How it showed.** After a move to an empty cluster, the audit said "The host has lost data" of work that no tablet had brought yet.
- **Cause.** The mirror sampled all that it had, whichever cluster that came from.
- **Fix.** The mirror now [gives the new cluster](../handing-over-the-tail.md) all that it has. Until a node has taken it, a sample that it lacks is unanswered, and no loss. So samples need not name their cluster.
- **Test.** `MoveTailTest.itIsUnfinishedWhileANewReplicaTakesNothingAndTheAuditAccusesNobody`.
- **Cost.** A node that refuses the hand-over is never cleared, but is not accused of a missing item either.
