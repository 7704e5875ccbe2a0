# What the fixes cost, half way

`./blindrelay fleet run workloads/busy-small.json --seed 640217` ran alternately on 629add77 and c1a70476, on a quiet machine with 32 cores. No run had a violation.

| | 629add77 | c1a70476 |
| --- | --- | --- |
| p99 to up to date, s | 1.80, 1.90, 2.16 | 1.96, 1.91, 2.06 |
| Server CPU for each device, ms | 111, 113, 106 | 120, 104, 105 |

The ranges overlap. `port-dense.json` was not run, and the live acks were not recorded.
