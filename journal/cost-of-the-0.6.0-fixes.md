# What the fixes of 0.6.0 cost the port sync

The fixes changed the sync's standby link, every replica's intake of erased bundles, and how ids are copied. We timed `port-dense.json` to see whether they had slowed it.
These are three alternating runs of each commit, on a VM of 32 AMD EPYC cores that ran nothing else. No run had a violation.

| | 65d4d66a | c2f9a846 |
| --- | --- | --- |
| p50 to up to date, ms | 378, 87, 92 | 87, 96, 80 |
| p99, ms | 4,712, 283, 396 | 294, 917, 221 |
| Server CPU for each device, ms | 46.2, 32.7, 34.1 | 33.0, 34.3, 31.4 |
| The CPUs' wait for their host, s | 59, 10, 20 | 3, 8, 6 |

The ranges overlap, so neither a cost nor a gain shows. The first run of 65d4d66a met a contended host. The 917 ms of the new code has no known cause.
`busy-small.json`, which has more live editors, was not run, and no fix was timed alone.
