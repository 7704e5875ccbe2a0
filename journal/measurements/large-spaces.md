# A space with 40,000 members

These figures show what it costs to fill a space that the whole fleet reads, and to [remove](../../docs/guides/access.md#removing-a-device) one member.

`blindrelay bench members` ran three server processes with fsync, at 21608461, on eight cores of an AMD EPYC VM with Java 17. Other benchmarks shared its disk, but not those cores.
Bytes count both directions, TLS included.

| Three runs | Median | Range |
| --- | --: | --- |
| The removal, on the administrator's device | 6.6 s | 6.58 to 6.65 |
| Its sync, until acked | 0.15 s | 0.11 to 0.22 |
| What it adds to a member's next sync, worst of 20 | 6,960 B | 6,935 to 6,984 |
| A member's sync with nothing to do, on a new connection | 4,159 B | 4,136 to 4,185 |
| A member opening, syncing and reading, worst of 20 | 73 ms | 35 to 110 |
| Enrolling the first 10,000 devices, one call each | 12.1 s | 11.9 to 13.4 |
| Enrolling the last 10,000 | 10.2 s | 9.7 to 10.7 |
| Granting all 40,000 | 11.4 s | 11.1 to 12.0 |
| Its sync, with 40,000 inbox notices | 20 s | 20 to 21 |
| A member's first sync | 3.2 MB | 3.2 to 6.1 |

## Revocations

This is one run of [another trial](../key-delivery.md#revocations) with as many members, on a machine so busy that a new key took 11 s.

| Step | Time | Bytes |
| --- | --: | --: |
| The administrator's sync after ten revocations, which starts one key | 11.9 s | 3.7 MB |
| The same after revoking a device that was in no space | 11.4 s | |
| The next edit of a writer that has synced since | 24 to 29 ms | 1.9 KB |
