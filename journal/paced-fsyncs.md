# Fewer fsyncs when a node is busy

**Problem.** Group commit shares an fsync only among those who ask during the one before. On a quick disk that is hardly anybody: the
full-size surge made 8.6 for each device, or about 450 a second on each node at the peak. In a profiled storm the disk's thread took
3.8 of 56 ms a device, and half of that was inside `fdatasync`.

One thread stored bodies of 42 KB and synced, in four alternating rounds on a busy 32-core VM:

| Written for each fsync | As at the peak with | Thread CPU for a device's 1.13 MB, ms |
| --- | --- | --- |
| 126 KB | No pacing | 5.3, 4.6, 4.3, 4.3 |
| 588 KB | 100 a second | 1.7, 1.6, 1.5, 1.5 |

So an fsync costs about 0.4 ms whatever it covers, and the second row is the roofline's 1.5 ms.

| Option | Verdict |
| --- | --- |
| Always wait a few ms | Argued only: a lone edit on a quiet node would pay for nothing. |
| **At most 100 a second, after a burst of 20** | Kept. The wait is at most 10 ms, and only on a node that has been asking faster. |
| 50 a second | Argued only: 0.4 ms less at the peak, but a sync waits for the disk about five times. |
| Direct writes over blocks written beforehand | Not built. The roofline study has them at a third of the cost, but every block would be written twice, and shipmates would read from the disk. |

This does trade a wait for CPU, and it is the CPU that makes the surge's queue.

## What I got wrong

A shard counted its writes when it *asked* for an fsync. With a pause before the fsync, whatever it wrote meanwhile was made durable, but waited
for the next one all the same. It now counts when the fsync begins. The planted fault that counts when it *ends* is still caught, by seed 1.

## In a storm

320 devices came within 6 s to three nodes of two cores, on cores that other work overloaded. These runs came before the count was moved.

| Alternating | Fsyncs a device | First sync's p99, s |
| --- | --- | --- |
| Before | 8.1, 7.9, 8.0 | 6.0, 7.1, 7.8 |
| Paced | 6.2, **9.2**, 6.8 | 6.3, **9.5**, 4.9 |

They show little. Starved nodes served only about 40 devices a second, which is near the cap anyway, and the load varied more than the builds
did. The gain needs nodes as quick as the surge's, and this step alone was not measured on those.
