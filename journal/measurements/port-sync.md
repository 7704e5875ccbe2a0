# The port sync

## A crew over real TCP

`fleet ship` times a workload's last returning ship behind a link that queues, delays and drops IP packets. It needs Linux, iproute2, Python 3, and root or user namespaces.
It makes each history once, in `--dir`, and checks every tablet afterwards. `--help` has its options: links, loss, crews, cold processes, slow cores and a killed gateway.

```sh
./blindrelay fleet ship workloads/crews/crew-24.json --dir /tmp/ships --link 5,10,600 --runs 3 --build OLD/blindrelay --build ./blindrelay
```

Each wait runs from the tablet's own arrival. The **floor** is five round trips and the crew's **distinct bytes**: those that only it has, or that none of it has, whichever take longer.
The **goal** is 1.3 times the floor, plus six round trips and 2 s.

## Storms

Two workloads test the servers on one machine. In both, each server has one core.
[fleet.md](../../docs/internals/fleet-simulator.md) defines each figure, and [scale.md](scale.md) has the runs at full size.

- In `port-dense.json`, 1,664 tablets return within 30 s, each with 2,000 changes of its own and more
  from its shipmates. The busiest of four servers is killed for 8 s at the peak.
- In `busy-small.json`, 800 tablets return within 40 s, over ships' links with a 60 ms round trip. Each follows
  16 shared spaces, and 180 devices edit live. Of twelve servers, the busiest is paused for 5 s, and later the busiest is killed for 5 s.

```sh
./blindrelay fleet run workloads/port-dense.json --seed 640217 --out dense.json
./blindrelay fleet run workloads/busy-small.json --seed 640217 --out busy.json
```

## Figures

These are three alternating runs of commit 25196ad2 and of release 0.3.0 (a32073fe), on a VM that ran nothing else (32 AMD EPYC cores, Linux, Java 17). No run had a violation.
The host disturbed the first run of a32073fe. [The journal](../side-by-side-storms.md) has the earlier sets.

| `port-dense.json` | 25196ad2 | a32073fe | Ratio |
| --- | --- | --- | --: |
| Returning device, to up to date: p50, ms | 83, 79, 76 | 143, 96, 100 | 0.79 |
| p99 | 393, 791, 374 | 847, 620, 746 | 0.53 |
| Its second sync, p99 | 167, 378, 173 | 479, 289, 367 | 0.47 |
| Server CPU a device, ms | 31.1, 31.4, 30.8 | 39.9, 33.8, 35.5 | 0.88 |

| `busy-small.json` | 25196ad2 | a32073fe | Ratio |
| --- | --- | --- | --: |
| Returning device, to up to date: p50, ms | 859; 882; 877 | 1,502; 2,072; 1,446 | 0.58 |
| p99 | 1,925; 1,860; 1,896 | 9,171; 9,452; 7,962 | 0.21 |
| Its second sync, p99 | 874; 858; 867 | 5,457; 5,459; 3,935 | 0.16 |
| Server CPU a device, ms | 102, 101, 102 | 206, 208, 204 | 0.49 |

## Against the baseline

[The baseline](../baseline.md), 4a82698, is the first commit that did the whole job. In `port-small.json`, 240 tablets return within 24 s to four servers with two cores each, and the busiest is killed for 6 s.
These are three alternating runs of each commit on one such VM, with the same seed as above. No run had a violation.

| `port-small.json` | 11f7e95f | 4a82698 | Ratio |
| --- | --- | --- | --: |
| Returning device, to up to date: p50, ms | 49, 58, 51 | 118, 104, 103 | 0.49 |
| p99 | 104, 134, 142 | 506, 334, 319 | 0.40 |
| Its second sync, p99 | 161, 50, 50 | 247, 131, 201 | 0.25 |
| Live edit, to its ack, p99 | 49, 35, 32 | 122, 64, 88 | 0.40 |
| Server CPU a device, ms | 76, 84, 76 | 367, 350, 351 | 0.22 |
| Device process CPU a device, ms | 170, 186, 162 | 311, 251, 220 | 0.68 |

## Goals

[relay-benchmark.md](relay-benchmark.md#figures) has the goals beside other relays.
Live acks and the devices' CPU were not kept from the runs above. The devices' figure is the product of the ratios of [earlier sets](../side-by-side-storms.md#fbc95dbe-against-a1e1cdab).
Of their gain, 23 ms is the simulator's own links, and an estimated 35 ms is a native library that Android lacks. [The journal](../tablet-cpu-at-full-size.md) has both.

| Test | Goal | Result |
| --- | --- | --- |
| `port-dense.json` | Server CPU at most 0.65 of a32073fe's | **Missed**: 0.88 |
| `busy-small.json` | Server CPU at most 0.45 of a32073fe's | **Missed**: 0.49 |
| | The devices' at most 0.6 | **Missed**: an estimated 0.74 |
| | The p99 of both syncs within 3 s | Met: 1.9 s and 0.9 s |
| | That of live acks within 500 ms | Met in [one run](../slow-nodes-and-overload.md#the-kept-rule-with-real-devices): 462 ms |

## When a server fails

These files in `workloads/server-faults/` are `port-dense.json` with another fault. All but the wipe last 8 s from the peak. Each row is **one run** of
`./blindrelay fleet run FILE --seed 52817 --out r.json` on a 32-core AMD EPYC VM. None had a violation. Times are p99, in ms.

The goals are relative to a storm with no fault, but the VM's host disturbed that run, which took 3,615 ms. So they are set here by 359 ms, the p99 of `port-dense.json` at 7ad6ba7d:
1,040 ms for the syncs that a fault catches (1.5 times, plus 500), and 540 ms for all syncs during a rebuild (1.5 times).

| Fault | Commit | All first syncs | Those that it caught | Live acks | Result |
| --- | --- | --: | --: | --: | --- |
| Frozen | e39c99f0 | 597 | 706 | 164 | Met |
| 50 disk operations a second | a1e1cdab | 438 | 474 | 153 | Met |
| Cut off from its peers | a1e1cdab | 485 | 637 | 84 | Met |
| Half its CPU | 829c147a | 291 | 406 | 140 | Met, with seed 81427 and [a saved set-up](../slow-nodes-and-overload.md#the-kept-rule-with-real-devices). The earlier gateway then took 680 for those caught. |
| Wiped at second 5 | e39c99f0 | 320 | 1,173 | 85 | Met. It voted 61 s after it listened. |

## Overload

In `overloaded.json`, 600 devices that follow 17 spaces each arrive in 12 s at the same four servers. In one run of a1e1cdab like those above, with no violation, the p99 of first syncs was 3.3 s.
The servers finished about 40 a second while 50 arrived, so it is far less than the threefold overload that it was meant to be.
Two goals are **missed**: live acks' p99 was 2.1 s, against 1 s, and one device went on waiting for 3 s after a later one was up to date.

`overload/90-a-second.json` brings three times what three servers can take when they share one core. In five [replays](../slow-nodes-and-overload.md#where-a-live-edit-waits-in-an-overload) on a busy machine, live acks' p99 was 4.9, 5.2, 2.1, 4.8 and 8.5 s, which **misses** the goal of 1 s.
[The journal](../overload.md#version-01-on-one-core) has version 0.1 under heavier overloads.
