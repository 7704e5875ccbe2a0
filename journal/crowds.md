# A crowd: fewer syncs at once, and no upkeep beside them

**Problem.** When [the whole fleet returned](where-the-time-goes.md#the-whole-fleet-returns), a quarter of it was not up to date after 180 s, live edits' p99 was 40 s, and a device cost the servers three times its usual CPU.

**Decision.** A gateway bounds the syncs that are under way, puts off the upkeep of devices that are already online, and gives editors every other turn. **The goal for live edits is still missed.**

## Where the work went

`return-small.json` was cut to 600 devices, 300 with backlogs and 30 editing, with an outage of 10 s. Four cold servers shared one core and the devices had five, on a machine whose load average was 20 to 150.
Both sides were nearly full, so times are rough, and the counts are the evidence. They come from counters patched into the device, until the last device was up to date.

| | Before, two runs | Upkeep put off, editors first, rarer pulses | And syncs under way bounded, as it stands |
| --- | --: | --: | --: |
| Leased rounds that came too late | 963, 837 | 1,134 | 199 |
| Pushes of backlogs | 104,000, 90,000 | 6,700 | 61 |
| Pulses | 107,000, 94,000 | 95,000 | 22,000 |
| Links given up as silent | 380, 214 | 195 | 16 |
| Uploads to a space that were given up and offered again | Not counted, 565 | Not counted | 113 |
| Partial reads that pushes caused | 1,428, 1,157 | 532 | 375 |

A sync's first requests are answered at once, even by a replica that only refuses, and it holds no place while it waits for shipmates, receipts or the rest of a stream. So the line let everyone in within seconds.
Leased rounds then outlasted their leases, which doubled to 4 s. Receipts waited for those longer than uploaders wait, so uploads began again, and up to 430 waited for shipmates at once.
**That is [the pause of 30 s](edits-pass-the-line.md#the-goal-is-missed).** It came in two of three runs of the old code, and the third crawled. In one, two first syncs ended from second 20 to second 45, while three nodes voted. We had guessed at a lost quorum.

## Every run

A server here has a quarter of a core, so the last four runs divide the limits by four: 3 or 4 syncs under way for 12 or 16. None had a violation. Figures are for each device with a backlog.

| | Up to date, p50 / p99, s | Live edits from the tenth second, p50 / p99, s | Frames | A receipt, ms | Server CPU, ms |
| --- | --- | --- | --: | --: | --: |
| Before | 64 / 73 | 7.3 / 37 | 1,239 | 742 | 213 |
| Again | 66 / 75 | 7.1 / 43 | 784 | 1,012 | 178 |
| Again | 63 / 74 | 9.2 / 41 | 861 | 1,382 | 196 |
| Upkeep put off, editors first, rarer pulses | 57 / 72 | 4.8 / 18 | 842 | 1,231 | 217 |
| And 16 under way, not divided | 65 / 77 | 5.9 / 35 | 776 | 1,666 | 200 |
| 4, and 10 more a second | 34 / 47 | 0.2 / 8.0 | 484 | 101 | 169 |
| 3, and 6 more a second; a slower hour | 38 / **69** | 0.7 / 6.3 | 458 | 250 | 168 |
| **As it stands:** 3, growing by 6 a second | 40 / 55 | 0.5 / 11 | 540 | 308 | 199 |
| The same with [the mends for the cliff](return-at-full-size.md), beside a run of all tests | 51 / **74** | 2.0 / 14 | 557 | 514 | 188 |

The servers voted only after 13 to 25 s, which the live edits' tail includes. CPU hardly fell: this cut has too few followers, and for too short a time, to show the upkeep that the full size had. There a device with a backlog caused 41 syncs, and here 13 to 17.

**Putting upkeep off gained little alone.** With everyone admitted there was no line, so the gateways saw no crowd. **A limit that is four times too high gains nothing,** so machines much slower than their count of cores will still let in too many.
In the run of 69 s, starved devices let the replies look quick, and the bound seems to have risen until the old picture was back for 15 s. The last run gained nothing at p99 either, and we did not find out why.

## Options

| Option | Verdict |
| --- | --- |
| Renewals and confirmations stand in line | On paper. The device would show a running sync for minutes, be sent pulses, and hold a user's own sync behind it. |
| **The gateway tells the device to put them off, and later gives it a turn** | Kept. Devices of 0.5.0 do not offer that, and are served as before. A replica of 0.5.0 goes on pushing. |
| Putting off every read that a push calls for | **Wrong,** as a story showed: a removal is pushed as an id alone. Only an edit that lacks its needs waits. |
| A fixed limit on syncs under way | On paper. It would throttle slow links at idle servers. So a sync counts for 10 s, and the limit grows while replies are quick. |
| That limit at all times | `LineStoriesTest`'s 500 devices, at idle nodes whose replies take over 100 ms, needed 33 s and not 17. They had gained from a first burst. So it holds only for 20 s after a start or a queue, and **in that time this case is still slower.** |
| Taking each node's quickest reply off its times | Built for that case. It changed nothing there, and was not kept. |
| A late lease as a sign of strain | On paper. It would see starved devices, but one thin link could hold a gateway back. |
| A link between nodes for what is urgent | Not built. With the bound an answer waits 3 to 14 ms at its shard, and the median edit is saved in 0.2 to 2 s. |

**The price** is that followers hear later. In a crowd an edit that builds on a backlog reaches an idle follower with that backlog, afterwards. Its p99 was 34 to 46 s, against 44 to 48 before, but in three runs 57 to 446 deliveries had not happened when the idle followers were closed.

## Ordinary storms

Pairs on the same six cores, with the limits divided by four and no violation. The later of a pair was mostly the quicker: the new code ran first, except in the third. They cannot rule out a loss of a tenth. Times are p50 / p99 in seconds, before and after.

| Cut | First sync | Live edits | Server CPU, ms | In line, ms a device |
| --- | --- | --- | --- | --- |
| `busy-small.json`, 200 devices | 1.44 / 2.88; 1.67 / 3.00 | 0.09 / 0.69; 0.09 / 0.64 | 211; 209 | 13; 18 |
| Again | 1.26 / 2.33; 1.62 / 2.90 | 0.08 / 0.66; 0.09 / 0.69 | 181; 196 | 0; 57 |
| Again, with the mends for the cliff | 1.37 / 2.73; 1.27 / 2.47 | 0.09 / 0.58; 0.08 / 0.56 | 185; 174 | 0; 0 |
| `port-dense.json`, 640 devices | 0.09 / 1.41; 0.10 / 1.17 | 0.02 / 0.60; 0.02 / 0.64 | 58; 61 | 2; 2 |

The whole of `busy-small.json` then ran alternately at 5482b651 and 6a087463, on a VM of 32 cores that ran nothing else, with no violation. The bound costs nothing that this can see, and the old code fell behind once.

| | Without | With |
| --- | --- | --- |
| First sync: p50 / p99, s | 1.89 / 4.13; **10.0 / 20.2;** 1.27 / 2.37 | 1.36 / 3.08; 1.28 / 2.38; 1.25 / 2.28 |
| Live edits: p50 / p99, s | 0.15 / 0.90; **2.4 / 19.9;** 0.13 / 0.55 | 0.14 / 0.76; 0.13 / 0.51; 0.13 / 0.52 |
| Server CPU a device, ms | 153; 154; 142 | 150; 139; 137 |

## The unlike reads and the photos

The full-size runs' 1,500 unlike final reads and five unreadable photos were the checker's assumption that all work is saved before the last syncs. All five devices were among those sampled for the last reading, which threw at a photo that was not yet sent.
Both still fail a run. They count as `incomplete_run` if a follower of that space had a failed sync and work that was unsaved when the last syncs began, and otherwise as `wrong_read`. The old records were not checked again.
