# chandler-3: an upgrade beside a fenced node froze the map

Status: fixed for a rolling upgrade. `known-bugs/run upgrade-3` shows what still waits.

**Found** by the tester of the operator's tools. Of three nodes on 0.4.0, one was dead and fenced. Once the other two were upgraded in turn, `cluster replace` timed out. If one was upgraded by a reboot, nobody was served.

**Cause.** The fix of [ballast-1](ballast-1-an-old-voters-silence.md) took every pledge of 0.4.0 for unmet. A voter that was just upgraded cannot resume, so it waited for the dead node.

**Fix.** A voter on 0.4.0 counts as having met once a survey shows that it has returned. That release never resumes. So its process either had a vouch, or took a pledge from a process of this node.
That pledge lacks no lone decision, because one of two voters now gives 0.4.0 none unless it is sure and has met, is vouched for, or has heard all other nodes. Nor does it while it may be about to decide alone.
A lone decision after the pledge needs that process to have stopped.

**What would be unsafe.** The survey alone. A voter on an old disk could meet the other, without being sure, and then hand its stale pledge to that node's next process on 0.4.0.

**What still waits.** Two voters that are down together in the upgrade, or the first while the other has yet to return. Neither can rule out that the other gave its seat away and then went back to an old disk. The status and the order's error now name `cluster vouch`.
If both voters go back to snapshots on 0.4.0, none of this code runs, as before.

**Tests.** `VoterTest.twoVotersAreUpgradedInTurnBesideADeadNode` failed without the fix. `whatOneOfTwoDecidedAloneOutlivesItsDiskWhicheverReleasesTheyThenRun` restarts both on random releases. It fails if the survey is left out, and if an unsure voter pledges.
The model of 0.4.0 used to resume and to heed `unmet`, which that release does not. With that mended, the test of ballast-1 also demands that the old disk never becomes sure.

**Cost.** A voter on 0.4.0 may have to ask once more.
