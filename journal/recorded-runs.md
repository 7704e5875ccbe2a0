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
