# The new sync path beside 96df573

Most steps of the new path were measured on a busy machine, with a fifth of `port-dense.json`. These
runs are the whole file with its kill, at seed 6113 unless another is given, on a VM that ran nothing else (AMD EPYC, 32 cores).
The two commits took turns, 96df573 first. Each series had a fresh VM. Times are p50 / p99 / maximum, in ms.

## At ec42486: a stall of 6 s

The script that printed the figures failed part-way, and the reports went with the VM. That lost all of
96df573's figures and both commits' CPU a device. All six runs exited with 0, and these three had no violation.

| Run | First sync | Second sync | Caught by the kill | Live ack |
| --- | --: | --: | --: | --: |
| 1 | 96 / 811 / 1,472 | 34 / 6,011 / 6,133 | 254 / 1,010 / 1,472 | 15 / 121 / 156 |
| 2 | 326 / 2,621 / 6,136 | 61 / 6,009 / 6,047 | 1,190 / 3,320 / 4,903 | 20 / 204 / 334 |
| 3 | 152 / 2,273 / 4,274 | 47 / 6,010 / 6,308 | 945 / 2,844 / 4,274 | 20 / 161 / 333 |

The second sync's p99 is the same to 2 ms in each, which points to a timer. 6249be0 fixes a stall of that
length: a gateway forgot its replica in reserve once a read had released its leases. The next series has no such plateau.

## At 6c3cf3b

In the order run, none with a violation. CPU is in ms, and it, frames and answers are for each device.

| Commit | First sync | Second sync | Caught by the kill | Live ack | Server CPU | Device CPU | Frames | Answers | Peak MB |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 96df573 | 3,318 / 12,121 / 14,197 | 6,138 / 13,664 / 16,058 | 4,801 / 12,575 / 14,197 | 39 / 4,893 / 5,888 | 60.39 | 257 | 136 | 15.8 | 577 |
| 6c3cf3b | 936 / 4,872 / 6,517 | 210 / 3,508 / 4,035 | 2,514 / 5,219 / 6,517 | 28 / 251 / 948 | 45.65 | 148 | 79 | 9.6 | 384 |
| 96df573 | 1,066 / 3,640 / 5,272 | 5,417 / 12,588 / 13,674 | 2,087 / 4,081 / 5,272 | 33 / 683 / 703 | 48.97 | 211 | 125 | 14.8 | 531 |
| 6c3cf3b | 217 / 2,746 / 4,940 | 61 / 1,781 / 2,516 | 1,270 / 3,987 / 4,940 | 24 / 256 / 473 | 40.94 | 148 | 71 | 8.7 | 391 |
| 96df573 | 746 / 3,433 / 4,118 | 2,886 / 8,445 / 9,092 | 1,975 / 3,830 / 4,118 | 28 / 521 / 572 | 46.35 | 188 | 127 | 15.1 | 528 |
| 6c3cf3b | 105 / 1,132 / 1,601 | 36 / 412 / 739 | 194 / 964 / 1,158 | 17 / 322 / 411 | 36.88 | 125 | 64 | 7.9 | 371 |

- Frames and answers fell by over 40%, but server CPU by only 16%. These runs were not profiled.
- Both commits got faster from run to run, for a reason that is not known. Pair by pair, server CPU is
  0.76, 0.84 and 0.80 of 96df573's.
- The first sync's median p99 is higher than at ec42486 (2,746 against 2,273), and so is the live acks'
  (256 against 161). The VMs differed, so this does not show that the commits between are the cause.

Repeating the series took the time meant for `busy-small.json`, `port-small.json` and `bench relay`, which were not run.

## At d9809d9

Each turn ran `port-dense.json` at seed 28517 and then `busy-small.json` at seed 60433, both fresh seeds. The tables are in the order run,
and none of the twelve had a violation. "Busy" is the use of the devices' cores, in percent.

`port-dense.json`:

| Commit | First sync | Second sync | Caught by the kill | Live ack | Server CPU | Device CPU | Frames | Answers | Peak MB | Busy |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 96df573 | 3,736 / 14,402 / 16,096 | 7,978 / 15,477 / 18,437 | 4,707 / 13,221 / 15,212 | 48 / 4,051 / 4,107 | 64.51 | 295 | 128 | 15.3 | 574 | 42 |
| d9809d9 | 92 / 451 / 729 | 31 / 158 / 258 | 135 / 559 / 729 | 14 / 95 / 132 | 32.73 | 124 | 47 | 6.0 | 323 | 21 |
| 96df573 | 5,115 / 12,389 / 13,913 | 15,290 / 22,405 / 23,357 | 6,392 / 12,842 / 13,913 | 67 / 1,631 / 2,801 | 68.07 | 269 | 143 | 15.8 | 567 | 34 |
| d9809d9 | 1,219 / 3,527 / 4,549 | 1,285 / 2,974 / 3,390 | 1,732 / 3,278 / 4,125 | 50 / 370 / 432 | 48.85 | 179 | 58 | 7.4 | 694 | 29 |
| 96df573 | 4,911 / 13,769 / 14,790 | 16,286 / 23,413 / 24,054 | 7,155 / 12,546 / 13,769 | 58 / 1,100 / 1,357 | 68.73 | 276 | 144 | 16.1 | 562 | 33 |
| d9809d9 | 105 / 494 / 721 | 37 / 248 / 383 | 170 / 574 / 721 | 15 / 171 / 173 | 34.47 | 128 | 49 | 6.3 | 329 | 22 |

`busy-small.json`, with the part of a first sync that a device spent waiting for a core:

| Commit | First sync | Second sync | Caught by the pause | Caught by the kill | Live ack | Server CPU | Device CPU | Frames | Answers | Peak MB | Busy | Wait for a core |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 96df573 | 1,200 / 4,207 / 5,224 | 504 / 1,557 / 2,227 | 761 / 2,383 / 2,463 | 1,964 / 4,732 / 5,224 | 102 / 583 / 838 | 244.41 | 707 | 1,793 | 92.7 | 376 | 55 | 136 / 1,286 / 1,675 |
| d9809d9 | 1,173 / 4,430 / 5,331 | 514 / 2,177 / 2,794 | 690 / 1,338 / 1,563 | 2,372 / 4,409 / 4,425 | 111 / 826 / 1,343 | 226.93 | 675 | 649 | 61.8 | 304 | 51 | 209 / 1,374 / 1,715 |
| 96df573 | 3,779 / 17,533 / 18,867 | 2,193 / 11,098 / 13,301 | 1,064 / 2,809 / 2,837 | 5,238 / 18,534 / 18,867 | 233 / 8,766 / 11,908 | 300.71 | 842 | 1,876 | 112.4 | 376 | 63 | 687 / 2,404 / 3,427 |
| d9809d9 | 1,225 / 5,418 / 6,659 | 556 / 2,868 / 4,438 | 683 / 1,547 / 1,650 | 2,783 / 6,033 / 6,659 | 115 / 1,039 / 1,786 | 234.21 | 677 | 660 | 63.3 | 300 | 51 | 213 / 1,613 / 2,156 |
| 96df573 | 989 / 3,764 / 5,263 | 450 / 1,048 / 1,264 | 748 / 2,276 / 2,286 | 1,212 / 5,261 / 5,263 | 90 / 423 / 658 | 227.08 | 666 | 1,800 | 90.4 | 374 | 52 | 100 / 905 / 1,087 |
| d9809d9 | 745 / 1,996 / 2,872 | 346 / 755 / 1,018 | 648 / 1,313 / 1,642 | 958 / 2,845 / 2,872 | 81 / 372 / 1,026 | 187.23 | 592 | 610 | 58.3 | 293 | 46 | 36 / 409 / 572 |

- Pair by pair, server CPU is 0.51, 0.72 and 0.50 of 96df573's in `port-dense.json`, and 0.93, 0.78 and 0.82 in `busy-small.json`.
- The VM's host was shared. In the six turns, of four to five minutes each, the VM's cores waited 97, 220, 558, 369, 285 and 8 s in all for the host's.
  Each commit's worst `busy-small.json` came in its turn with the most waiting, and so did d9809d9's slow `port-dense.json`. There the devices' CPU
  rose about as much as the servers', which suggests a slower machine. We have the wait only for whole turns, so that is not proven.
- That slow run took one server to 694 MB, twice the other runs' peak. We did not find out what held the memory.
- 96df573 took 65 to 69 ms a device here, and 46 to 60 in the series above, on another VM and seed. So the fall in the ratio, from 0.84 to 0.51,
  is partly a slower 96df573. Our own median went from 40.9 to 34.5 ms.
- In `busy-small.json`, frames fell by 64% and answers by 33%, but server CPU by only 7%, and the median p99 of both syncs and of live acks rose.
  The ranges overlap widely. These runs were not profiled.
- d9809d9 precedes 4940a54, which stops the archive of classes from [leaving hot methods uncompiled](heap-in-a-storm.md). Each commit was built once,
  so its runs shared one archive. We did not check whether either had that fault.

## Before the new path: `port-small.json`

In `port-small.json`, 240 tablets return within about 24 s, each with 2,000 changes of its own and
more from its shipmates. Four servers have two cores each, and the busiest is killed for 6 s in the
middle.

### Figures

The median and range of three runs at commit 9b31876, on an otherwise idle VM (AMD EPYC, 32 cores,
126 GiB, Linux, Java 17.0.15). They alternated with three of [the baseline](baseline.md), 4a82698, and the last column
divides the medians. None of the six had a violation.

| Time, ms | p50 | p99 | Maximum | Over the baseline |
| --- | --: | --: | --: | --: |
| Returning device, to up to date | 64 (60–64) | 174 (147–174) | 180 (172–215) | 0.54 / 0.46 / 0.25 |
| Those that the kill caught | 65 (64–70) | 180 (155–215) | 180 (155–215) | 0.55 / 0.54 / 0.54 |
| Returning device, to its last ack | 50 (48–50) | 143 (123–146) | 168 (139–173) | 0.51 / 0.47 / 0.28 |
| Returning device, to the end of its reads | 79 (73–80) | 197 (190–199) | 204 (192–229) | 0.51 / 0.49 / 0.26 |
| Its second sync | 24 (23–24) | 119 (68–127) | 134 (129–163) | 0.52 / 0.23 / 0.22 |
| New device (only two) | 124 (120–138) | 1,088 (1,066–1,132) | 1,088 (1,066–1,132) | 0.36 / 0.49 / 0.49 |
| Live edit, to its ack | 9 (8–9) | 65 (29–80) | 97 (90–108) | 0.64 / 0.50 / 0.59 |
| Live edit, to a follower's store | 9 (9–9) | 31 (30–58) | 92 (75–100) | 0.69 / 0.29 / 0.52 |
| Server start, to answering | 719 (716–746) | 892 (866–903) | 892 (866–903) | 0.73 / 0.65 / 0.65 |
| Server start, to voting | 4,957 (4,838–5,019) | 5,068 (5,053–5,134) | 5,068 (5,053–5,134) | 0.90 / 0.90 / 0.90 |

| Cost | | Over the baseline |
| --- | --: | --: |
| Server CPU a device, ms | 86 (83–89) | 0.24 |
| Largest server's peak memory, MB | 387 (384–390) | **1.08** |
| Mean KB sent by a returning device | 385 (384–388) | 0.96 |
| Mean KB received | 2,268 (2,268–2,269) | 1.00 |
| Mean changes sent | 4,445 | 1.00 |
| Mean changes received | 12,380 | 1.00 |

### Goals

A file named here is one run, whose figures are in [fleet.md](heavy-knobs.md#every-knob).

| Test | Goal | Result |
| --- | --- | --- |
| [`bench relay`](measurements/relay-benchmark.md) | Half the best peer's time and server CPU, up and down | Met by uploads. **Missed** by a download's server CPU, and by its time from freshly started servers. |
| | A fifth of its CPU | **Missed** |
| | At most 60 bytes a change | Met |
| No fault | p99 within 300 ms | Met on an idle VM, and above even with the kill. **Missed** in one of two runs with the devices on 8 cores of a busy one. |
| | Server CPU of at most 40 ms a device | **Missed**, at 2.1 times that. [Where it goes](server-cpu.md#what-is-left). |
| A server killed | p99 within 1 s and maximum within 2 s, also for the devices that it catches | Met in all three runs above |
| A server frozen or isolated | The same | Met in `pause` and `isolate` |
| Ten times the history | p99 and server CPU rise by at most 20% | Met in `tenfold-history`: 13% and 16%. The p99's margin is less than its spread, and the commit is an older one. |
| A sync with nothing to do | One round trip once connected, and under 2 KB for three spaces | Met, [as counted by a test](../docs/internals/protocol.md#a-sync), before TLS adds its bytes |
| A full sync | At most 6 round trips from the TCP handshake | Met, [as counted by a test](../docs/internals/protocol.md#a-sync). **Missed** with more than 24 spaces with news, an attachment above 1 MB, a comparison of trees, or shipmates who keep uploading. |
| Live editing | p99 within 100 ms, from commit to a follower's store | Met in all three runs above, in `isolate` and `wipe`, and in `pause` but for [one run](standby-link.md) on a starved VM. **Missed** without a fault when the devices had 8 cores of a busy VM, and under most heavier knobs. |
| [Overload](overload.md#version-01-on-one-core) | Every device finishes, and memory is bounded | Met |
| | Throughput within 20% of its peak | Met: 89 to 94%. Not shown again since the lines were balanced. |
| | The highest rate for a server core with p99 under 2 s | Under 20 devices a second, where the p99 was 2.4 s. The highest that passed is [6.7](overload.md). |

## The relay benchmark at d9809d9

Three alternating runs beside 96df573, in ms. Bold is more than a tenth worse, by medians.

| | d9809d9 | 96df573 |
| --- | --- | --- |
| After 300 devices: upload | 17.5, 13.5, 14.9 | 17.2, 19.9, 17.8 |
| Download | **23.3, 18.2, 20.4** | 15.8, 22.9, 17.8 |
| Server CPU, up | 16.6, 13.3, 13.6 | 21.2, 23.3, 19.0 |
| Server CPU, down | 13.5, 7.0, 8.1 | 7.5, 8.5, 6.8 |
| After five: upload | 21.2, 28.6, 28.5 | 27.8, 26.0, 23.2 |
| Download | **33.9, 41.1, 41.6** | 33.4, 30.4, 30.3 |
| Server CPU, up | 17.2, 23.6, 21.9 | 21.9, 21.8, 23.1 |
| Server CPU, down | **11.7, 16.3, 16.8** | 8.6, 10.5, 9.5 |

The cold CPU came from [a compiler flag that has been put back](heap-in-a-storm.md#hot-methods-that-stayed-in-the-interpreter). With that, a cold download took 32 to 40 ms in another set of runs, which may still be
worse than 96df573. One suspect is that a first read now asks all three replicas, and the gateway holds their answers until the last has come. That was not tested.

## The summary of d9809d9

The seeds were 28517 and 60433.

The median and range of three runs at commit d9809d9, alternating with three of the last release,
96df573, on a VM that ran nothing else (AMD EPYC, 32 cores, 126 GiB, Linux, Java 17.0.15). Its host was shared, and
its speed varied. No run had a violation. The ratio divides the medians, and is bold where d9809d9's is worse.
[The journal](side-by-side.md#at-d9809d9) has every run.

d9809d9 precedes a fix to the launcher, which on some machines left a server's hottest methods uncompiled.
Whether that slowed these runs is not known.

### `port-dense.json`

The devices had 28 cores, which were at most 42% busy.

| | d9809d9 | 96df573 | Ratio |
| --- | --: | --: | --: |
| Returning device, to up to date: p50, ms | 105 (92–1,219) | 4,911 (3,736–5,115) | 0.02 |
| p99 | 494 (451–3,527) | 13,769 (12,389–14,402) | 0.04 |
| Maximum | 729 (721–4,549) | 14,790 (13,913–16,096) | 0.05 |
| p99 of those that the kill caught | 574 (559–3,278) | 12,842 (12,546–13,221) | 0.04 |
| Its second sync: p50, ms | 37 (31–1,285) | 15,290 (7,978–16,286) | 0.002 |
| p99 | 248 (158–2,974) | 22,405 (15,477–23,413) | 0.01 |
| Maximum | 383 (258–3,390) | 23,357 (18,437–24,054) | 0.02 |
| Live edit, to its ack: p50, ms | 15 (14–50) | 58 (48–67) | 0.26 |
| p99 | 171 (95–370) | 1,631 (1,100–4,051) | 0.10 |
| Server CPU a device, ms | 34.5 (32.7–48.9) | 68.1 (64.5–68.7) | 0.51 |
| Device process CPU a device, ms | 128 (124–179) | 276 (269–295) | 0.46 |
| Frames that servers receive, a device | 49 (47–58) | 143 (128–144) | 0.35 |
| Signed answers a device | 6.3 (6.0–7.4) | 15.8 (15.3–16.1) | 0.40 |
| Largest server's peak memory, MB | 329 (323–694) | 567 (562–574) | 0.58 |

Each of d9809d9's ranges ends at its second run, which was much slower than the other two. In that run,
a server used more memory than in any of 96df573's.

### `busy-small.json`

The devices had 20 cores, which were 46 to 63% busy. Waiting for one took 0.4 to 1.6 s of a first sync at p99,
and 0.9 to 2.4 s with 96df573, so the times are not the servers' alone.

| | d9809d9 | 96df573 | Ratio |
| --- | --: | --: | --: |
| Returning device, to up to date: p50, ms | 1,173 (745–1,225) | 1,200 (989–3,779) | 0.98 |
| p99 | 4,430 (1,996–5,418) | 4,207 (3,764–17,533) | **1.05** |
| Maximum | 5,331 (2,872–6,659) | 5,263 (5,224–18,867) | **1.01** |
| p99 of those that the pause caught | 1,338 (1,313–1,547) | 2,383 (2,276–2,809) | 0.56 |
| p99 of those that the kill caught | 4,409 (2,845–6,033) | 5,261 (4,732–18,534) | 0.84 |
| Its second sync: p50, ms | 514 (346–556) | 504 (450–2,193) | **1.02** |
| p99 | 2,177 (755–2,868) | 1,557 (1,048–11,098) | **1.40** |
| Maximum | 2,794 (1,018–4,438) | 2,227 (1,264–13,301) | **1.25** |
| Live edit, to its ack: p50, ms | 111 (81–115) | 102 (90–233) | **1.09** |
| p99 | 826 (372–1,039) | 583 (423–8,766) | **1.42** |
| Server CPU a device, ms | 227 (187–234) | 244 (227–301) | 0.93 |
| Device process CPU a device, ms | 675 (592–677) | 707 (666–842) | 0.95 |
| Frames that servers receive, a device | 649 (610–660) | 1,800 (1,793–1,876) | 0.36 |
| Signed answers a device | 61.8 (58.3–63.3) | 92.7 (90.4–112.4) | 0.67 |
| Largest server's peak memory, MB | 300 (293–304) | 376 (374–376) | 0.80 |

Frames, answers, memory and the wait of those that the pause caught are lower. All the other ranges overlap.

### Its goals

| Test | Goal | Result |
| --- | --- | --- |
| `port-dense.json` | Server CPU at most 0.45 of 96df573's, and ideally 0.3 | **Missed**, at 0.51. The best pair of runs gave 0.50. |
| | Devices' CPU at most 0.8, and ideally 0.6 | Both met, at 0.46. The worst pair gave 0.66. |
| | p99 of both syncs within 1 s | Met in two runs of three. **Missed** in the other, at 3.5 and 3.0 s. |
| `busy-small.json` | Server CPU at most 0.35 of 96df573's, and ideally 0.2 | **Missed** by a wide margin, at 0.93. The best pair gave 0.78. |
| | Live acks' p99 within 500 ms | **Missed** in two runs of three, at 826 and 1,039 ms |
| `bench relay` | At most half the best peer's time and server CPU | See [relay-benchmark.md](measurements/relay-benchmark.md#figures) |
