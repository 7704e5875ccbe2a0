# The fault test's runs before 0.3.0

Each was run once at its commit, on at most 16 AMD EPYC cores that other tests shared.

| `blindrelay chaos` | Commit | Changes | Syncs (completed) | Removals | P4 comparisons | Violations |
| --- | --- | --: | --: | --: | --: | --: |
| `--extras --faults 36 --seed 206` | 4940a54 | 6,294 | 3,792 (3,145) | 69 | 79,551 | 0 |
| `--extras --faults 42 --seed 205` | b3bb239 | 6,933 | 4,246 (3,519) | 77 | 82,867 | 0 |
| `--extras --moves --nodes 5 --faults 24 --seed 202` | b3bb239 | 6,414 | 3,998 (3,324) | 61 | 81,924 | 0 |
| `--extras --faults 42 --seed 201` | 8f5ffbe | 6,520 | 3,981 (3,270) | 62 | 77,845 | 0 |
| `--faults 36 --seed 203` | 083b9eb | 4,625 | 2,760 (2,347) | 59 | 27,700 | 0 |
| `--moves --nodes 4 --faults 24 --seed 204` | 083b9eb | 2,200 | 1,368 (1,072) | 25 | 13,050 | 0 |
| `load --seconds 600 --seed 615939`, with extras, on separate machines | 1ef4ac9 | 22,788 | 12,731 (9,703) | 211 | 317,925 | 1; see below |

The last row is from before the present sync path and the servers' segment log. It had three one-core server VMs and one for the devices. Its faults were 20 power cuts that dropped
unsynced writes (11 of all three servers at once, and 4 of two), 5 partitions (two of them one-way) and 3 pauses.
Ten of the cuts came while the disks were capped at 150 or 50 operations a second.
[Eleven cuts at d9809d9](voting-at-once.md#real-power-cuts), with and without the mark, gave no violation in 4,762 syncs.

A separate recorder ran 280 and 320 devices, more than the gateways have places, while nodes' fsyncs also hung or crawled. Crews shared
a link, edits overtook photos, and some links were too slow for a lease. In 42,616 syncs it found no breach, no false "current as of", and
nothing acked or shown before its fsync. [A second check](promises-check.md#a-second-check) has those runs.

These runs **failed**. [Another file](bugs-from-chaos.md) has the causes.

| Commit | Run | Violations | Cause |
| --- | --- | --- | --- |
| 1678a8b | Three on one machine, and one on separate machines | 1,851, 1,011, 629 and 686, all `P4` | A first sync did not tell its listener of some access records, so the record dated them too late. Each store's log shows them on disk in time. The product is mended. |
| 1ef4ac9 | The last row | 1 `P3` | The checker took equal numbers of access records for equal sets. With the checker of 94812a1, the same record has no violation. |
| 083b9eb | Seeds 201 and 202 | 19 and 4, all `PROGRESS` | A [courier's sync could restart its gateway](promises-check.md#a-second-check). The product is mended. |

## Before 0.5.0

Each was run once, the first at 1931f86b and the second at 7e3bce4e, on a 32-core AMD EPYC machine that other tests shared.

| `blindrelay chaos` | Changes | Syncs (completed) | Removals | P4 comparisons | Violations |
| --- | --: | --: | --: | --: | --: |
| `--extras --faults 36 --seed 402` | 6,293 | 4,088 (3,485) | 65 | 83,306 | 0 |
| `--extras --moves --nodes 5` | 5,006 | 2,847 (2,255) | 45 | 56,622 | 0 |

A third run, with moves, ended with no verdict, since it [struck a node that had just left](stricter-checks.md#left).
