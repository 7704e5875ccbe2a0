# What the fixes of 0.3.0 cost the port sync

`./blindrelay fleet run workloads/port-dense.json --seed 28517`, three times at f9c3d0b0 and three times at 51a35b21, alternately, on a 32-core AMD EPYC machine that ran
nothing else. Its host was shared. No run had a violation.

| Each run, in order | f9c3d0b0 | 51a35b21 |
| --- | --- | --- |
| Returning device, to up to date: p50, ms | 124, 101, 115 | 96, 110, 147 |
| p99, ms | 767, 553, 745 | 532, 738, 942 |
| Its second sync: p99, ms | 310, 235, 329 | 278, 357, 453 |
| Server CPU a device, ms | 37.6, 34.1, 37.7 | 33.5, 34.7, 39.2 |
| CPU of a device's calling thread: p50, ms | 69, 58, 65 | 57, 58, 66 |
| Time that the machine's CPUs waited for the host, s | 36, 4, 41 | 6, 3, 77 |

The runs differ more with the host's load than with the commit. Only the second sync's median p99, 357 ms against 310, lies outside the old range. So no cost is shown here, and one
of a tenth could hide. This workload has no revocation, no restore and no upgraded store, where the larger costs lie; each bug's file names its own.

## The release against the last

The same workload, three times at f9c3d0b0 and three times at b306eab3, alternately, on the same kind of machine. No run had a violation.

| Each run, in order | f9c3d0b0 | b306eab3 |
| --- | --- | --- |
| Returning device, to up to date: p50, ms | 202, 89, 99 | 136, 109, 120 |
| p99, ms | 1,080, 511, 655 | 907, 619, 834 |
| Server CPU a device, ms | 41.3, 32.3, 34.3 | 37.5, 34.2, 35.2 |
| CPU of the whole run, with its set-up and audits, s | 1,573, 1,348, 1,434 | 1,643, 1,565, 1,678 |
| Time that the machine's CPUs waited for the host, s | 30, 3, 7 | 40, 5, 17 |

The medians of p50 and p99 are a fifth and a quarter higher, but inside the old runs' range, which one slow run makes wide. The whole run takes 15% more CPU, and that is outside it.
Server CPU hardly differs, so I take the cost to be the devices'. I did not profile it.

## The lease on revocations, and dating

`workloads/port-small.json`, three times at ac9f765e and three times at 9a9ff28e, alternately, on the same kind of machine. No run had a violation, and no cost shows above the runs' spread.

| Each run, in order | ac9f765e | 9a9ff28e |
| --- | --- | --- |
| Returning device, to up to date: p50, ms | 78, 57, 55 | 66, 63, 66 |
| p99, ms | 324, 122, 130 | 143, 120, 373 |
| Server CPU a device, ms | 98.6, 82.2, 82.5 | 86.9, 80.1, 91.2 |

The same at 9a9ff28e and at 39faf97f, which has the dates that travel, the store's check of each key, and the gateways' new rule for slow disks. Again no run had a violation, and no cost shows.

| Each run, in order | 9a9ff28e | 39faf97f |
| --- | --- | --- |
| Returning device, to up to date: p50, ms | 68, 61, 60 | 60, 58, 63 |
| p99, ms | 226, 422, 487 | 107, 146, 111 |
| Server CPU a device, ms | 87.3, 79.1, 80.5 | 79.3, 81.3, 83.7 |

## A device's mirrored index

The first six steps of `timing/run 200000`, three times at ac9f765e and three times at a1682332, alternately, on the same machine. These are medians, in ms.

| | Before | With the mirror |
| --- | --- | --- |
| A sync that uploads all | 2,289 | 2,071 |
| A sync that downloads all | 1,901 | 1,952 |
| The first `doc list` | 2,501 | 2,878 |
| `store.db` of the device that downloaded | 2.2 MB | 3.0 MB |

Each time lies inside the old runs' range, so only the size is shown to differ. Its bundles are large; many small ones have more index for each change.
