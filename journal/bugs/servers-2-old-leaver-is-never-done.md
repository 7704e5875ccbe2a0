# servers-2: a node of 0.2.0 was never drained beside upgraded replicas

Status: fixed. The opposite case waits until the replicas are upgraded, and says so.

**Found by** the tester of servers; the figures and the cause are from that report.

**Cause.** A leaver of 0.2.0 erases its copy once the replicas say that they vote. The new handover had removed that answer.

**Fix.** It is back. An upgraded leaver still keeps its copy while a replica runs 0.2.0, which cannot say that it has taken it in. The command's progress and `cluster status` now name that wait and its remedy.

**Test.** `MoveStoriesTest.aLeaverOfTheLastReleaseIsToldWhereANodeVotes`. I saw it fail with the fix taken out.
