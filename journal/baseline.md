# The baseline

**The baseline is 4a82698**, the first commit that does the whole main job with its tests and
documents. Later versions are measured against it, in alternating runs on one machine.

```sh
./blindrelay fleet run workloads/port-small.json --out r.json
```

Three runs, alternating with 4d2a600, on an otherwise idle VM (AMD EPYC, 32 cores, 126 GiB, Linux,
Java 17.0.15). Each includes the server kill, and none of the six had a violation. Times are p50 /
p99 / max in ms. The last column is the median of 4d2a600's runs over the
baseline's median.

| | Run 1 | Run 2 | Run 3 | 4d2a600 over the baseline |
| --- | --: | --: | --: | --: |
| Returning device, to up to date | 206 / 616 / 855 | 141 / 911 / 1,047 | 121 / 735 / 842 | 0.73 / 0.38 / 0.38 |
| Those that the kill caught | 146 / 469 / 469 | 134 / 415 / 415 | 116 / 225 / 225 | 0.70 / 0.46 / 0.46 |
| Returning device, to its last ack | 155 / 419 / 482 | 115 / 411 / 610 | 100 / 293 / 368 | 0.75 / 0.47 / 0.49 |
| Returning device, to the end of its reads | 261 / 887 / 1,002 | 175 / 913 / 1,083 | 153 / 762 / 862 | 0.78 / 0.40 / 0.38 |
| Its second sync | 58 / 434 / 540 | 55 / 645 / 674 | 45 / 356 / 626 | 0.77 / 0.30 / 0.81 |
| New device (only two) | 589 / 2,369 / 2,369 | 361 / 2,366 / 2,366 | 212 / 2,047 / 2,047 | 0.75 / 0.92 / 0.92 |
| Live edit, to its ack | 18 / 170 / 191 | 17 / 85 / 90 | 15 / 83 / 94 | 0.69 / 0.74 / 0.88 |
| Live edit, to a follower's store | 15 / 159 / 320 | 15 / 69 / 89 | 13 / 71 / 102 | 0.72 / 0.86 / 0.84 |
| Server start, to answering | 998 / 1,234 / 1,234 | 1,069 / 1,627 / 1,627 | 847 / 1,248 / 1,248 | 0.82 / 0.81 / 0.81 |
| Server start, to voting | 5,484 / 5,656 / 5,656 | 5,621 / 5,763 / 5,763 | 5,185 / 5,442 / 5,442 | 0.96 / 0.99 / 0.99 |
| Server CPU a device, ms | 413 | 427 | 370 | 0.51 |
| Largest server's peak memory, MB | 358 | 353 | 351 | 0.94 |
| Mean KB sent by a returning device | 408 | 399 | 400 | 0.99 |
| Mean KB received | 2,275 | 2,272 | 2,275 | 1.00 |
| Mean changes sent | 4,445 | 4,445 | 4,445 | 1.00 |
| Mean changes received | 12,380 | 12,381 | 12,380 | 1.00 |

## What the ratios show

- Server CPU halved, and the two ranges are far apart. [server-cpu.md](server-cpu.md) has the steps.
- Every run of 4d2a600 had a lower p50 for returning devices than every run of the baseline.
- **A shorter tail is not shown.** The median p99 fell, but 4d2a600's second run had the worst tail
  of all six: a p99 of 1,661 ms and a maximum of 2,051. The slow devices were not those that the
  kill caught. Its cause was not established.
- The VM shares its host. Its CPUs waited 16 to 27 s in all for the host's in each run of the first
  two pairs, and under 2 s in the third, which had both commits' best p50. The waits for 4d2a600
  also cover the relay benchmarks that followed each of its runs.

## Against 9b31876

The same method, on another such VM. [side-by-side.md](side-by-side.md#figures) has the later commit's figures and all the ratios.

| | 4a82698 | 9b31876 |
| --- | --- | --- |
| Returning p50, ms | 145, 118, 118 | 64, 64, 60 |
| Returning p99, ms | 645, 376, 302 | 174, 147, 174 |
| Server CPU a device, ms | 372, 356, 347 | 86, 89, 83 |

The tail is now shorter in every run. The baseline's own p99 was half of what it was above, so ratios from different
days cannot be chained. Against fbc7011's runs, on yet another day, the p99 and the CPU are level. The work since then
shows when servers are saturated, which here they are not. Memory rose by about 50 MB, probably for [the caches](shard-caches.md).

## Against 11f7e95f

The same method with `--seed 640217`, on another such VM. No run had a violation. The host kept the second run of 11f7e95f waiting six times as long as any other.

| `port-small.json` | 11f7e95f | 4a82698 | Ratio |
| --- | --- | --- | --: |
| Returning device, to up to date: p50, ms | 49, 58, 51 | 118, 104, 103 | 0.49 |
| p99 | 104, 134, 142 | 506, 334, 319 | 0.40 |
| Its second sync, p99 | 161, 50, 50 | 247, 131, 201 | 0.25 |
| Live edit, to its ack, p99 | 49, 35, 32 | 122, 64, 88 | 0.40 |
| Server CPU a device, ms | 76, 84, 76 | 367, 350, 351 | 0.22 |
| Device process CPU a device, ms | 170, 186, 162 | 311, 251, 220 | 0.68 |

The ranges are apart for every figure but the second sync, where the first run of 11f7e95f was slower than the baseline's best.
