# Recorded runs of 0.3.0

The tester of servers ran these with a recorder and checker of its own, on real processes. The figures are that tester's. The machine was overloaded four to seven times, so no time is a measurement.

| Commit | Nodes | Faults | Acked edits | Complete syncs | What the checker reported |
| --- | --: | --- | --: | --: | --- |
| 47875b3d | 3 | 32: links, disks, wipes, restores | 46,595 | 9,931 | 5 slow-link timeouts |
| 9a9ff28e | 5 | 31 | 53,685 | 9,460 | 3 slow-link timeouts. While reads failed on all nodes, 34 false warnings of loss and a failed sync: yard-5. |
| 9a9ff28e | 12, with 192 MB each | 26, with moves | 35,580 | 8,188 | Nothing |
| 9a9ff28e | 4 | 18 simulated power cuts, 8 of them during moves | 16,714 | 3,570 | 1 slow-link timeout |
| 9a9ff28e | 3, with 210 devices at one gateway | 5, with slow fsyncs | 23,910 | 2,774 | 5 timeouts as the line drained: yard-4 |
| 9a9ff28e | 3 | None | 20,774 | 4,631 | Nothing |

No record has a lost ack, a false "saved" or a false "up to date". Each slow-link timeout met at least four faults within its 90 s. The checker caught every doctored record but one, in the gateway's run.
A run with 300 devices was broken off, since the recorder's own proxy fell behind.

At dc65c512 I ran 5,000 seeds of the simulation from 20,000, and 1,000 with moves from 100,020,000. None failed.

## At eb9187f8

The tester of the core ran these, with the same recorder and a load of 60 to 300 on 32 cores. The figures are that tester's. No record has a lost ack, a false "saved" or a false "up to date".

| Nodes | Faults | Acked edits | Complete syncs | What the checker reported |
| --: | --- | --: | --: | --- |
| 3 | 20 | 22,299 | 4,934 | 4 slow-link timeouts |
| 5 | 21, with read errors on all nodes | 9,117 | 2,728 | 150 warnings or reports of loss, 26 late mends, 15 failed syncs and 2 timeouts. This led to [logbook-1](bugs/logbook-1-read-errors-gave-up-a-photo.md). |
| 12 | 21 | 18,879 | 5,107 | 2 slow-link timeouts |
| 3, with 186 syncs at one gateway | 4 | 16,053 | 2,673 | 90 timeouts of 20 s |
| The same, with 180 | 9 | 21,172 | 3,923 | None of 90 s, and one of 20 s |
| 4 | 31 simulated power cuts | 15,407 | 3,295 | Nothing |
| 4, with moves | 25 simulated power cuts | 10,512 | 2,927 | Nothing |
| 3 | 174 simulated power cuts of a device | 93 | 54 | Nothing |

The tester of the operator's tools upgraded from both releases under load, six times, two of them with kills: 12,066 acked edits and 2,524 checked syncs, with no fault. Their stores, backups, sync files and exports opened whole.

## At 7e3bce4e

I repeated those runs in short, with fresh seeds.

| Nodes | Faults | Acked edits | Complete syncs | What the checker reported |
| --: | --- | --: | --: | --- |
| 3, then 4 | 6 | | | No verdict. Its audit wipes every store but one, and the one left was no voter's, which now [takes `backup confirm`](bugs/slipway-3-a-stale-survivor-vouches.md). |
| 5 | 11 | 4,609 | 1,655 | 1 slow-link timeout |
| 12 | 5 | 5,070 | 1,725 | Nothing |
| 3, with 180 syncs at one gateway | 8 | 19,193 | 3,971 | Nothing |
| 3 | 20 simulated power cuts | 3,023 | 982 | 1 slow-link timeout |
| 4, with moves | 9 simulated power cuts | 4,761 | 1,504 | Nothing |
| 3 | 45 simulated power cuts of a device | 28 | 18 | Nothing |

## The scripts of the first testers

At b306eab3 I ran all 182 scripts of the bugs that 0.2.0 had, which are not my own. K1's and K15's show their open bugs, and 13 can no longer set themselves up; K11's, one of those, is in `known-bugs/`.
The rest held. I had replaced the other twelve, which held with their controls at 2820de55. A second reader found two of them weaker than the originals: TABLETS-7's frees with 5 MB to spare,
since with no byte left freeing is refused, and in TABLETS-15's the tablet now saves the work before the old receipts come. The other scripts' controls were last run at 9a9ff28e.

At 7e3bce4e I ran the upgrade under load again, from both releases: 4,162 acked edits and 6,118 checks, with no fault.
