# yard-4: on slow disks an idle cluster served two syncs at a time

Status: fixed.

**Found by** the tester of servers; the steps and the cause are from that report. It was a regression, by the fix of [K40](k40-late-arrivals-overtake.md).

**How it showed.** 200 tablets each sync one edit, with a timeout of 40 s, while every fsync takes 500 ms. In my run 135 were up to date. Before K40's fix the tester saw all 200 end within 18 to 25 s.

**Cause.** A reply that waits for an fsync or two is 500 ms late with no queue at all. The node took that for overload, and kept two places. Fewer syncs made no reply quicker, so the verdict never lapsed.

**What I tried.** First I allowed each reply four fsyncs more. Then 195 of 200 ended, and K40's script had 24 and 0 devices overtaken, where 7 are allowed. I did not trace either. My guesses were that the first slow fsyncs still bring the
verdict, and that a starved process measures slow fsyncs too. I also tried a story in the simulation, which took the same time with and without that change, and dropped it.

**Fix.** A gateway keeps all its places while its last three fsyncs took 100 ms or more and its looks at the line, every 5 ms, have been on time for 500 ms. A starved process is late for those too, and is judged as before.

| On a machine with a load near 100 on 32 cores | Result |
| --- | --- |
| Fsyncs of 150 and 300 ms, one run each | All 200, after 5.1 and 9.1 s |
| 500 ms, two runs | All 200, after 20.1 and 15.6 s |
| K40's script, three runs | None overtaken |

**Cost.** A node whose disk is that slow and whose shards alone are overloaded limits its syncs only by their backlog, and waits for no older line elsewhere.

**Tests.** `AdmissionTest.aNodeThatOnlyWaitsForASlowDiskKeepsAllItsPlaces`, which I saw fail with the fix taken out, and the test after it. `GroupCommitTest.aDiskIsSlowOnlyWhileSeveralFsyncsInARowAre` covers the measure.
