# Streaming from one replica, vouching at two

## The problem

In 96df573 the surge's p99 was a queue: the servers ran out of CPU. Counting what one arriving device cost them showed
why. It made 212 frames, 49 signed answers and 38 leases, because each round asked all three replicas of each space, and a
backlog took several rounds. Ids went one way and came back as requests before any body moved.

Devices that only looked for news waited in a second line. That flattered the first sync: the second sync's p99 was twice as long.

## Options

| Option | For | Against | Verdict |
| --- | --- | --- | --- |
| Stream bodies with no list of ids | Fewest bytes | A second way to pull, with its own cursors and its own answer to a liar | Not built |
| List ids, and stream the bodies behind them | One `Pull` still serves devices, replicas and shipmates. Old devices keep working. | 32 bytes an item | **Chosen** |
| The device picks two replicas and hedges | No new duty for the gateway | It learns of a slow replica a mobile round trip late | Not built |
| The gateway picks and hedges | It knows each node's delay. The device still counts signatures, so a bad pick costs only time. | | **Chosen** |
| Two lines | A good first figure | Moves the wait to the second sync | Removed, with the [balancing of lines](even-lines.md) |

Those not built were weighed on paper, so they have no numbers. [protocol.md](../docs/internals/protocol.md#a-sync) has the result.

## Steps, on one shared machine

Single runs of a shortened `port-dense.json` beside other work. Trust the counts, not the CPU.

| Step | Server CPU a device, ms | Frames | MB that servers received |
| --- | --: | --: | --: |
| 96df573 | 56.1 | 120 | 1.29 |
| Streaming (7c4e2a2) | 53.6 | 110 | **1.83** |
| A device keeps to a gateway for which it has a cursor, and puts in one frame (4e37d28) | 46.2 | 85 | 1.18 |

The first version received more, not less. A device took any replica as its gateway, had no cursor there, and so was streamed to from another node,
through the gateway.

## On separate machines

`rehearsals/short-history.json`, seed 3107, on 12 servers and 80 device machines of 4 cores. Each build ran once, on the same machines,
and none had a violation. Times are in seconds.

| Build | First sync: p50 / p99 / max | Second sync | Live ack, p99 | Server CPU, ms | Device CPU, ms |
| --- | --: | --: | --: | --: | --: |
| 96df573 | 7.1 / 25.1 / 38.3 | 34.2 / 49.9 / 57.8 | 0.6 | 80.3 | 376 |
| Streaming, one line, [segments](segment-log.md), [workers](workers.md) (about 6b48b91) | 2.2 / 20.1 / 35.9 | 3.9 / 22.4 / 33.4 | **16.1** | 57.9 | 255 |
| Slow nodes spared, [SHA-256 compiled well](optimizing-compiler.md), the serial collector (about 54d3efc) | 2.7 / 12.6 / 23.0 | 5.0 / 13.0 / 22.7 | **11.4** | 52.9 | 268 |
| A first heap of 1 GB (ec42486) | 2.5 / 16.2 / 26.7 | 5.5 / 16.6 / 26.8 | **14.7** | 55.9 | 269 |

The second row has 108 frames and 19 answers a device. These machines were slower than those of [the earlier runs](even-lines.md), where
much the same code as the first row took 63 ms.

- **One slow node set the tail.** The same work takes twice as long on some machines. Every space with a replica there waited for it, so
  gateways now spare such a node all but its writes. That has one run behind it, together with two other changes, not three alternating ones.
  A simulated story showed a blind spot: if the third replica answers first and the device leaves, the slow reply is never timed. Hedging covers that case, 50 ms late.
- **The larger heap lost, and was removed in 3e74e91.** Full collections were 18% of the peak, so it looked safe. But the first touch of each page
  is dear in these VMs, and a node's peak memory went from 0.6 to 1.5 GB.
- **One plain line made live edits wait.** When a gateway died, its subscribers queued behind thousands of returning devices at the next. 6c3cf3b lets a device whose
  link just broke go first, as 96df573 did. [scale.md](measurements/scale.md) has the run with it.

## At full size

`port-surge.json` with seed 70211 ran once on those machines, with the sync of 6c3cf3b and no violation. Beside it is the last such run, on other and faster machines.

| p50 / p99, s | b3c81b4, with 987 device machines | 6c3cf3b |
| --- | --: | --: |
| First sync | 1.1 / 18.8 | **4.1 / 21.4** |
| Second sync | 13.0 / 37.5 | 7.6 / 22.5 |
| Live ack | 0.04 / 0.31 | 0.09 / 0.93 |
| Server CPU a device, ms | 59 | **67** |

So this run shows no gain for the first sync. Live edits no longer wait 11 s. I had expected the rehearsal's 12.6 s. Two things differed, and one run cannot tell them
apart: the whole history, and a server that was losing 42% of its time to the hypervisor, and had built its history at half the others' pace.

## How far the floor is

The shared roofline's pump, which moves the same bytes and does nothing else, ran on the same machines: 67 / 211 / 395 ms, for 13.6 ms of its
process and 42.3 ms of the machine a device. So the tunnels and the kernel take about 29 ms whatever we do.

The servers finish about 400 devices a second, and the peak brings 640. To keep up, a node would have to stay under about 35 ms. No single thing is left to cut:

| Share of a server's machine at the peak | % |
| --- | --: |
| The tunnels | 20 |
| The kernel, under the workers; under the disk thread | 9; 5 |
| Signatures; SHA-256; TLS | 4.7; 4.6; 3.2 |
| Garbage collection | 4.7 |
| RocksDB | 4.3 |
| Maps and lists; protobuf | 2.6; 2.3 |
| Idle; stolen by the hypervisor | 14 to 30; 3 to 13 |

The idle share says that the line is not yet fed evenly. That, and sending devices straight to a replica of each space so that no byte crosses
a gateway, were the next things to try. [admission.md](admission.md) has what came of them.

## Busy spaces

`busy-small.json` on 12 machines of one core, which it overloads:

| Build | Leases a device | Frames | Server CPU, ms | p50 / p99, s |
| --- | --: | --: | --: | --: |
| The first streaming one | 221 | 2,149 | 346 | 21 / 44 |
| A late round keeps its allowance; one replica pushes (74b813b) | 78 | 1,469 | 391 | 33 / 53 |

A round that came too late shrank what the next might fetch. In a space that never rests, the next then found too much, gave up its lease, and so on
without end. The counts fell after the fix and the times did not. One node spent 26% of that run in the interpreter, which could not be reproduced.
Pushes were still 580 frames a device, so a put's items now share one (6b48b91). That was not measured on separate machines.

## What I broke, and wrong guesses

- Batched pushes left before the fsync. A push promises nothing, but a device could then hold an item that no disk had. Mended in 6b48b91.
- A release cancelled the third replica's reserve. If one of the two then died, the read hung until the 6 s stall timer. The second sync's p99 was 6.0 s in
  three runs of three, which gave it away (6249be0). A stalled round now asks all three.
- Asking one replica what it lacks mended a loss without reporting it, if the link dropped at the wrong moment (f67fd85).
- I expected halving the frames and answers to halve the CPU. It fell by a third, with the storage and compiler changes included. Bytes cost more than frames.
- I expected the pool of workers and the peers' `News` frames to save CPU. Neither showed a gain.
