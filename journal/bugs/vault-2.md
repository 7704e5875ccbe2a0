# vault-2: a new bucket was never filled

**Found** by the outside tester of the operator's tools, who gave four causes of one result: photos stayed in one bucket while the manual's sign said that the other was full.

| Bug | Cause | Fix | Story in `ColdStoriesTest`, which failed before |
| --- | --- | --- | --- |
| vault-2 | The scrub stopped at `Ages.moved`, which is 0 on a rebuilt node. | It reads cold packs to the log's end. | `rebuiltNodesFillANewBucket` |
| vault-3 | After a failed mend, the next pass took another third. | After any trouble, passes take all packs until one is clean. | `aMendThatFailsIsTriedAgain` |
| vault-9 | The scrub ran only when nothing waited to move. | It has a turn after each moved pack, of 3 s in a full pass. | `aBucketIsFilledWhileALargeFileMoves` |
| vault-10 | One pass followed a new label, and none a new name. | Names count too, and full passes recur at doubling intervals. | `aBucketThatLosesItsLabelBeforeItsPacksIsFilledAgain` |

`cold_scrub_age_seconds` now counts from the last clean pass, and is the manual's sign. The simulation's seeds missed all four, since their scrubs repeated within 10 s. Seeds from 500,000,000 use the real 90 days, and 500000002 fails with the old `ColdScrub` and `Leftover`.

**Cost.** After a change of buckets each replica reads every pack, where it read a third, and does so again each time that the time since the change doubles, until the gap reaches `scrub_every_days`. `scrub_mib_per_second` still bounds that. The upgrade makes one full pass, which mends what 0.4.0 left out. Each partition stores one more row.
