# Resuming after a restart, on the word of a mark in memory

The second and third decisions below were [later reversed](voting-at-once.md).

## The problem

With one replica dead, restarting a second stopped their partitions until an operator acted (the fault
report: 8 of 96). A disk cannot show that it is current, so every start needed both peers. The idea of
a mark in memory, and a small model that found no wrong answer with it, are from the roofline study.

## Decisions

| Question | Chosen | Why |
| --- | --- | --- |
| Does an intact disk suffice? | No: the predecessor must have voted, in this epoch and this *lineage*. | An old disk, started once and killed while catching up, is intact at its second start, and still has the note that an earlier run voted. |
| Vote as soon as the leases are over? | No: first read one sound peer's feed. | It would be safe, as a paused replica is. But the docs promise, and the fault test checks, that a restarted node votes only with all that was acked. Without any sound peer there is no quorum anyway. So the time to vote is not bounded in a storm. |
| Does that copying yield to devices? | No. | It is the same work as after a pause, which never did. A rebuild still yields. |
| A resumed replica hears of a higher incarnation | Before its vote it starts afresh; after, it exits. | Otherwise a node that came back from another host would stay down. |
| Sync at the opening? | No: the first fsync names the run. | Nothing is shown before that one. |

A superseded process now writes a file and exits with 78. The status alone would not have kept it down over a
reboot, or under a unit installed earlier.

## Do the checks catch it?

`RestartStoriesTest` failed under each of eight changes: the four below, no lineage, no peer needed, never
resuming, and exiting in place of starting afresh. None of the four was caught in a first sweep of 100 s each. These seeds
are from sweeps that began at 300, with the same faults, among them a new one that rolls a disk back by seconds beside a lagging peer.

| Planted fault | Seed | Caught as |
| --- | --: | --- |
| A missing mark is believed | 491 | P1 |
| The count is ignored | 806 | P1 |
| The run is ignored | 2,047 | P1 |
| Leases are not waited out | 2,375 | P4 |

Unplanted, those four seeds, 3,000 others (1,000 before that new fault) and 600 with moves passed, and `chaos --faults 16 --seed 4` had no violation.

Not done then, but [later](voting-at-once.md): real power cuts, a planted fault that sets the mark after the reply, and a larger exhaustive
model. The lease cap is counted from the start, not from the predecessor's death.

## A kill in a storm

A fifth of `port-dense`, with the busiest node down for 4 s at the peak, one run each. The second build has
other changes to the sync too, so this shows only that the quicker catch-up did no visible harm. The time to the
vote was not recorded.

| | First sync's p99, ms | Second sync's p99, ms | Server CPU a device, ms |
| --- | --: | --: | --: |
| 066db37 | 234 | 6,013 | 52.9 |
| Resuming | 126 | 6,012 | 48.7 |

The 6 s look like one fixed timeout, which I did not find.
