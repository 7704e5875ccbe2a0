# plumbline-7: a restarted process and a rebuilding node wait for each other

Status: fixed.

**Found** by a tester, with `plumbline-7-a-restarted-process-and-a-rebuilding-node-wait-for-each-other.py`. Beside a dead node one replica rebuilds from the other, whose process restarts. If that one's machine was ever rebooted, both wait for good.

**Cause.** After a proof by notaries a replica needs a sound peer, since they may not know of a later lineage. That demand lasted for the rest of the lineage.

**Fix.** The note of a replica's vote names the run. One that has voted in this run needs only an answer.

**Test.** `FenceStoriesTest.aProcessThatHasVotedSinceItsProofRestartsBesideAPeerThatRebuildsFromIt`.

**Cost.** One more number at the end of a private row, which 0.6.0 passes over.
