# Slow links and photos

These figures show how close a sync comes to what [a ship's link](../../docs/guides/ship-links.md) allows, and how much [photos](../../docs/guides/attachments.md) delay text. Bold figures miss their goal.

## Over real TCP

`ship-link/trial NAME` runs the command, or the app, and three nodes in network namespaces of their own, joined
by a link with a delay, a rate and a queue. It needs Linux, Python 3.10, `unshare`, `nsenter`, `ip` and `curl`,
and takes 2 to 14 minutes. Each figure is one run, or two, on a busy 32-core AMD EPYC VM.

| Name | Case | Goal | Result |
| --- | --- | --- | --- |
| `thin` | 1 MB at 64 kbit/s, with a queue of 10 s | One sync, 1.3 times the bytes | 136 s, 1.05 times |
| `thinner` | 300 KB at 20 kbit/s | The same | 133 s, 1.08 times |
| `bloated` | Another upload keeps the queue 6 s long | It ends, with everything moved | 96 and 99 s |
| `edit-up` | Eight edits while 8 MB go up | Three round trips, plus the queue | 14 of 16 within 1.5; the others 2.9 and **3.1** |
| `edit-down` | The same while 16 MB come down | The same | All 16 within 1.6 |
| `idle` | An open app with two spaces | 5 MB a day | 2.0 MB |

## In the fleet

These are runs of `./blindrelay fleet run FILE --out r.json`, on the same VM, over links without slow start. The goal is 1.25 times `returning_link_alone`, which
[the fleet simulator](../../docs/internals/fleet-simulator.md) defines. The files in `workloads/six-ships/` have a fifth of the devices of those in `workloads/knobs/`, and less history,
so that the simulator needs few cores. Times are p99, in seconds. None of these runs had a violation.

| Workload | Up to date | The link alone | Ratio | Waiting for a core |
| --- | --: | --: | --: | --: |
| `knobs/satellite-link` | 14.3 | 12.7 | 1.12 | 0.05 |
| `knobs/frequent-drops` | 7.4 | 7.0 | 1.06 | 0.15 |
| `knobs/mobile-link`, two runs | 2.0, 4.4 | 1.38 | **1.45, 3.2** | 0.31, 0.97 |
| `six-ships/satellite-link` | 14.2 | 12.5 | 1.13 | 0.13 |
| `six-ships/frequent-drops` | 7.5 | 7.0 | 1.07 | 0.04 |
| `six-ships/mobile-link`, three runs | 1.42, 1.47, 1.55 | 1.21 | 1.18, 1.21, **1.29** | 0.05 at most |

In `knobs/large-crew`, 23 tablets that synced 60 times at sea share 5 Mbit/s, and a 24th is lost. The ship uploads 1.32 times its
distinct bytes, against a goal of 1.5, and all are up to date in 26 s.

The journal has the decisions: [thin links](../thin-links.md), [crews](../reservations.md),
[the second link](../standby-link.md) and [the link alone](../slow-links.md).

## Photos on a port's link

The link has 10 Mbit/s up, 30 down and a round trip of 60 ms. Three server processes and the devices shared four cores of a busy machine.

| Beside a voyage's 2,000 edits | No photos | 250 of 3 MB | 2,000 of 0.4 MB |
| --- | --: | --: | --: |
| The text is saved after, in three runs | 0.43 to 0.53 s | 0.54 to 0.55 s | 1.01 to 1.04 s |
| A new follower has it after | 0.35 to 0.36 s | 0.44 to 0.46 s | 0.78 to 0.80 s |
| The photos' share of the uplink, outside its outages | | 97% | 97% |
| Bytes sent for each byte of photo | | 1.01 | 1.01 |

The first two rows are from `PhotoBenchmark#text` in `cli`. The others are one run each of [`workloads/photos/`](../../workloads/README.md), whose link drops about every 20 MB.

In `PhotoBenchmark#voyages`, a follower with a budget of 133 MB gets 125 photos of 0.4 MB from each voyage. Its first sync took 14.06 s, and its twentieth 14.14 s.
It then held 125 MB of photos, and 11 MB of all else.

## Beside other ships' photos

A backlog of attachments gives way to text at the gateway too. In [`workloads/photos/storm.json`](../../workloads/README.md), 128 tablets upload 3 GB over such links to four servers of one core, and one server is killed.
Meanwhile 320 tablets with only text sync. Three alternating runs on one 32-core machine gave these times, and no wrong answer:

| To up to date, for those 320 | Without the photos | With them |
| --- | --: | --: |
| Median | 0.60 to 0.62 s | 0.69 to 0.76 s |
| p99 | 0.93 to 1.01 s | 1.25 to 1.37 s |

[Sizing](../../docs/operations/sizing.md) projects a whole fleet's photos.
