# What the fixes cost, half way

`./blindrelay fleet run workloads/busy-small.json --seed 640217` ran alternately on 629add77 and c1a70476, on a quiet machine with 32 cores. No run had a violation.

| | 629add77 | c1a70476 |
| --- | --- | --- |
| p99 to up to date, s | 1.80, 1.90, 2.16 | 1.96, 1.91, 2.06 |
| Server CPU for each device, ms | 111, 113, 106 | 120, 104, 105 |

`port-dense.json` ran in the same way against 5d472109, also with no violation.

| | 629add77 | 5d472109 |
| --- | --- | --- |
| p99 to up to date, ms | 680, 375, 362 | 526, 347, 865 |
| Server CPU for each device, ms | 37.1, 32.2, 34.3 | 32.6, 32.6, 38.7 |

All the ranges overlap. The live acks were not recorded.

`busy-small.json` ran again against 1e6ebce1, which flushes a note after each fsync, with no violation. These ranges overlap too.

| | 629add77 | 1e6ebce1 |
| --- | --- | --- |
| p99 to up to date, s | 1.98, 2.04, 1.94 | 2.18, 1.78, 1.96 |
| Server CPU for each device, ms | 114, 112, 125 | 133, 121, 115 |
