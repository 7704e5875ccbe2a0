# What a shard keeps in memory

**Problem.** At full size [the servers ran out of CPU](scale.md), and RocksDB's reads were a fifth of it.
The aim was to halve a device's cost. **This work took off about a tenth.**

**Method.** `port-surge.json` cut to 3 servers of 2 cores, 480 devices and 3.1 million changes, with 400
devices returning evenly over 12 s, no faults, no long documents and no new devices. One server was
sampled all through the storm, and a sample is about 4 ms. Each column is one run, on a 32-core AMD EPYC
VM whose load average went from 15 to over 100. So trust only the rows that moved by far more than the
two that should not have. No run had a violation.

| Samples in | 5a1904b | Caches, bodies on the heap | **Bodies outside it** (32c75fb) | And the JDK's SHA-256 |
| --- | --: | --: | --: | --: |
| Listing logs | 102 | 2 | 7 | 6 |
| Asking whether a need is a snapshot | 23 | 1 | 2 | 3 |
| RocksDB's lookups | 171 | 113 | 128 | 127 |
| Serving bodies | 73 | 31 | 69 | 62 |
| Parsing and hashing bundles | 258 | 248 | 230 | 137 |
| Collector | 32 | 112 | 24 | 38 |
| Compilers | 74 | 56 | 99 | 245 |
| Unchanged: checking signatures | 115 | 120 | 100 | 116 |
| Unchanged: writing to sockets | 268 | 255 | 277 | 251 |
| All | 2,354 | 2,072 | 2,203 | 2,093 |
| Server CPU a device, ms | 87 | 78 | 80 | 76 |

The rows overlap: serving a body includes its lookup.

## Kept

- **Log tails.** Every read at every replica made an iterator, and its seek visited every level. The
  tails are packed in arrays and searched from end to end, since a map of objects would live just long enough to
  be promoted.
- **A filter of each space's snapshots.** An upload names the bundles that it follows, and each was
  looked up twice.
- **A ring of sent bodies.** It is filled on sending, since a replica stores many bodies that it never
  sends. On the heap (98a78be) it grew the old generation in mid-storm, which cost more than it saved.
  Outside the heap it **saved nothing in this short storm**. Our guess is that touching 96 MB for the
  first time cost what the lookups had. That is paid once, so a longer storm should gain 1 to 2%, which
  was not measured.

## Not kept

| Option | Evidence | Why not |
| --- | --- | --- |
| The optimizing compiler for six hashing and field-arithmetic patterns, with the JDK's SHA-256 | The last column: 4% less work, for 0.6 s more compiling in each process | It would cost a storm as small as `port-small.json` more than it saves. `-Dblindrelay.jdkSha256=true` is there for a node that runs that compiler anyway. |
| Looking up an upload's needs with one `multiGet` | 7.1 µs for each cold id, against 9.4 | Under 1% in all |
| Loading all of a space's ids | 3 ms for 4,300 | As much as the 300 or so different needs that we estimate for a crew |
| A hash index in data blocks | 9.2 µs against 9.4 | No gain |
| BoringSSL's check first, and ours only if it refuses | 51 to 68 µs against 77 to 111 | Under 2%, for a second verifier in the validity rule |
| Recycling RocksDB's log files | 7.1 and 4.1 ms for each MB written, against 7.1 and 5.3 | Within the noise, and RocksDB's pull request 12918 took it out of their crash test over data lost in recovery |
| Flushing with direct I/O | 6.0 and 5.2 ms for each MB | Within the noise, and shipmates would then wait for the disk |
| [A segment for large bodies](segments.md) | Not built | By a saturated server's profile it would save 7%, and its second fsync take back 3 |

## The wrong guess

We expected the seven shipmates' reads of bodies to be the large cost. They were 3%, and listing was
more. What is left on the shards is mostly the three replicas each hashing every change (10%), checking
signatures (5%), and writing each byte twice (22%), with RocksDB's checksums apparently computed in
software.
