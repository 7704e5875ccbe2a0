# The relay benchmark

```sh
blindrelay bench relay --json    # about two minutes; needs Linux and taskset
```

One device uploads 2,000 field edits (20-byte values, 100 documents in turn) and another downloads
them, through three server processes that share two cores. Encryption, signatures, TLS and fsync
are on. Each pair of devices is new and has a new space. A wrong value fails the command.

| Key | Covers |
| --- | --- |
| `upload_ms` | Sealing, connecting and syncing, until all is acked and the writer is up to date. The edits are committed beforehand. |
| `download_ms` | The reader's first sync, with its grant and key, and reading all 100 documents. |
| `upload_server_cpu_ms` | All threads of all three servers, until 100 ms after the sync and until each says that it holds every bundle. |
| `download_server_cpu_ms` | The same, until 100 ms after the read. |
| `wire_bytes_per_change` | Both directions at the device's socket, with TLS. The larger of upload and download. |

A run is the mean of five devices, one after another, and a figure is the median of three runs.
`after_five_devices` has the figures after a warm-up of five. The top-level ones follow `--warm-up`
devices, 300 by default. `worst_run` has the slowest of the three runs.

## Figures

These are three invocations at commit 38cd98e1, on a 32-core AMD EPYC VM with JDK 17 that ran nothing else.
They alternated with the same job on Evolu 8.11 and Jazz (cojson 0.20), whose server had the same two cores. Those two use
one server without TLS and a warm-up of five, and Jazz acks without an fsync.

| | Upload, ms | Download, ms | Server CPU up, ms | down, ms | Wire bytes a change |
| --- | --: | --: | --: | --: | --: |
| blindrelay after 300 devices | 16, 14, 14 | 22, 19, 20 | 15, 13, 13 | 7.6, 7.3, 7.0 | 55 |
| blindrelay after five | 24, 28, 26 | 40, 39, 40 | 18, 19, 17 | 9.0, 8.6, 9.1 | 55 |
| Jazz | 80, 78, 84 | 51, 62, 59 | 79, 81, 86 | 19.0, 19.1, 19.5 | 243 |
| Evolu | 143, 141, 108 | 209, 185, 164 | 79, 80, 72 | 73, 80, 73 | 120 |
| After 300, over the best peer | 0.20, 0.17, 0.17 | 0.43, 0.31, 0.34 | 0.19, 0.16, 0.17 | 0.40, 0.38, 0.36 | 0.46 |
| After five, over the best peer | 0.30, 0.36, 0.31 | **0.79, 0.63, 0.67** | 0.23, 0.24, 0.23 | 0.47, 0.45, 0.47 | 0.46 |

The goal is half the best peer's time and CPU, and at most 60 bytes a change. After 300 devices, every figure meets it. **After an equal warm-up of five, a download's time misses it.**

The download's ratios depend on the machine. On four cores of a busy one they have been as high as 0.67 in time and 0.73 in CPU, after 300 devices.
The journal has [the profile](../dense-storm.md#the-relay-benchmark), and [earlier attempts and runs](../server-cpu.md#the-relay-benchmark).

The worst single runs after 300 devices, in the order of the first four columns, were 16, 23, 15 and 10.3 ms.
