# Keeping the gateways' lines even

**Problem.** On 1,000 machines, `port-surge.json` had a p99 of 18.8 s, though a device that arrived at the worst
moment had a median wait of 5 s. No figure here came from MEASUREMENTS.md.

We took the records of half the device machines, and grouped the arrivals of seconds 30 to 48 by the replicas of
their home space. The cluster finished 370 to 450 first syncs a second. One line for all would have been at
most about 7 s long.

| Home replicas | Median wait, s | 90th percentile, s |
| --- | --: | --: |
| 0 (killed), 6 and 9 (slow) | 16.1 | 19.1 |
| 2 (slow), 6 and 10 | 14.6 | 18.5 |
| 1, 6 and 11 | 5.6 | 18.2 |
| The nine without node 6 | 2.1 to 7.9 | 4.3 to 9.6 |

So the tail was one gateway's line. Node 6 was a quick machine, 70% busy. Its partners were dead or
[sending their devices on](surge.md#uneven-machines), so it had more than twice its share of arrivals. But like every gateway
it had 32 places, and its syncs spent them waiting for those same slow partners.

## Attempts

Each row is one run with the kill, on the machines of [journal/measurements/scale.md](measurements/scale.md). Rows of one workload ran on
the same machines. `rehearsals/short-history.json` has the surge's devices, arrivals and servers, with 53 device machines of 4 cores.
`rehearsals/quarter.json` has a quarter of the fleet on 12 servers of one core. The new builds were made just before 993c5b4
was merged under their commits.

| Workload | Version | Killed | Up to date, p50 / p99 / maximum, s | Live edit to a follower, p99, s |
| --- | --- | --: | --: | --: |
| `quarter` | b3c81b4 | 11 | 4.8 / 31.1 / 47.5 | 2.1 |
| | 250cabc: 8 to 128 places, by the line's age | 9 | 12.1 / 35.6 / 47.0 | 5.2 |
| `short-history` | b3c81b4 | 3 | 0.8 / 14.8 / 19.5 | 0.2 |
| | 250cabc | 7 | 1.0 / 16.6 / 30.8 | 2.6 |
| | **8f9a07e: 8 to 64 places, and sending on from the line** | 3 | **1.3 / 8.9 / 15.2** | 0.3 |

**Places alone lost twice.** They did what they were meant to: in `short-history`, the nine triples without node 5 had
90th percentiles of 3.5 to 6.6 s. But node 5 was saturated, and the three with it had 15 s. It took more places, could
not use them, and slowed its live devices too. We had fitted the remedy to one run, in which the swamped gateway
happened to be a quick one.

Node 5 should have been sending devices on. That rule compares its own replicas' replies with others', and our guess
is that a saturated gateway sees both as slow. The age of its line needs no such inference. So now a device that
has waited 1.5 s longer than those elsewhere is sent on, and goes first where it lands. Every triple's median was then
3.6 to 6.2 s.

The price is the median, since the waiting is shared out, and 2% more server CPU, which is within what runs differ by. The gain rests
on one pair of runs. The four earlier runs on such 4-core servers with the three lines had p99s of 14.8 to 19.9 s.

`quarter.json` misled. A one-core server with 32 places already queues four times as long, and it was further over
its capacity. **A rehearsal has to shrink the limits with the servers.**

The run of 250cabc on `short-history` had [one violation](bugs-from-chaos.md#two-completions-that-looked-backdated), from an
older bug in the client. None of the others had any.

## What is left

The lines are now about as short as these servers' capacity allows. With one dead they finish 390 to 440 devices a second,
and a p99 of 3 s needs about 500. On 1,000 machines seven of the eleven were saturated and the rest not far off, so better balance has at most a tenth left to give.

Not built:

- Reading from two replicas, and the third only on delay. It would save up to a third of the 46 answers a device, but the third's
  cursor would fall behind, and every failure would cost a timeout.
- Sparing a slow replica the requests for which it is not needed. It must still take in every upload later, and a kill makes it needed.
- Keeping a device's place when its gateway dies while it is in line. It now starts again at the back.
