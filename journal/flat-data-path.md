# A flatter data path

**Problem.** The busy port sync was short of server CPU. An earlier study, whose figures are not mine, found 65 of 192 ms a device in our own Java,
23 in protobuf and 18 in RocksDB. Its throw-away node, written afresh on flat arrays and without most of the rules, took 109 ms against 175.

## How it was measured

A patched node taped each frame that 160 real returning devices and 36 live ones sent in a fifth of `busy-small.json`, without faults. The tape was played at four times
its speed against a copy of the same eight stores, with real nodes on four cores of a busy machine, under async-profiler. Logs fill in another order in a replay, so there
cursors were compared by position alone. It checks no promise.

Figures are all nodes' ms a device, from **one run each**. Three runs of the old code gave 231, 235 and 235, the last two with the first change below. The machine's speed drifted by a tenth, so the
figure to trust is that of the kind of work that a change concerns. Each node has only 20 devices, so compiling and linking, at 25 to 36 ms, weigh three times what they do in `busy-small.json`.

## Each change

| Change, in order | Kind of work | Before | After | All samples after | Checking signatures, for the machine's speed |
| --- | --- | --: | --: | --: | --: |
| None | | | | 231 | 26.7 |
| The optimizing compiler allocates lambdas | That allocation | 5.9 | 2.2 | 226 | 27.1 |
| Roles are remembered; no work for damage where there is none; cheaper contexts | Our Java | 56.0 | 55.0 | 233, overloaded | 28.1 |
| Rows are buffered | RocksDB's writes | 8.5 | 1.8, and about 1 of our Java | 227, overloaded | 27.5 |
| *The node's rounds came in here* | | | | 221 | 27.3 |
| Replies are copied, and pushes encoded once | Protobuf | 31.8 | 23.8 | 215 | 26.4 |
| Ids and bodies go with a space's tail | RocksDB's reads | 4.0 | 2.9 | 179, on quieter cores | 24.3 |
| No streams or method handles in the gateway | Our Java | 46.0 | 45.1 | 179 | 24.8 |
| Frames are encoded on the heap | Protobuf | 19.9 | 19.7, on a machine 14% slower | 194 | [Native](native-verifier.md): 18.6 |

A new tape, of tablets that seal late, then cost 146, of which compiling and linking were 27.

### Lambdas

The quick compiler has no intrinsic for `Unsafe.allocateInstance`, so each lambda that captures something was a call into the JVM. `compiler.json` now keeps
the one JDK method that calls it from being inlined, and gives it to the optimizing compiler. It does the same for copies to direct buffers and for `ThreadLocal`'s lookups.

### Fewer rows, with nothing to rebuild

A put of one item wrote about eleven rows, of which four are the item's own. The plan was to write heads, the feed, counters and quotas now and then, and rebuild them from
the log at a start. But the segment log already holds every row, and RocksDB need only hold some prefix of it. So `RocksIndex` keeps the last write of each row in a hash table, and hands over 2,048 at a time, sorted.
Rewritten rows go once, and the others find RocksDB's skip list in the processor's cache. No format changes, and the replay at a start is the one that there was.

The memtables now fill more slowly, which would have lengthened that replay, so the index is flushed by the bytes that they would have had.
Reading each scan's rows into RocksDB first would have been simpler than merging. It was not tried, since followers scan their feeds too often.

### Replies

The plan was a new record between nodes. None is needed: a protobuf frame already is a few numbers around a body with a length. `Reply.read` takes those apart, and leaves any other frame to the
generated parser. So **the wire is unchanged**, and nodes of 0.3.0 need no agreement. `ReplyReadersTest` compares the readers with the generated one on 200,000 changed frames.

The price is that a replica's malformed body now ends the device's link, where it used to end the gateway's link to that replica.

### Tails

Two caches by key, of rows and of bodies, hashed each key and missed the processor's cache several times for a lookup or a write. They are gone. A tail has its bodies' places in the ring, and remembers what the index
said of other ids. Once those lookups have cost as much as reading the whole log would, it reads that, if it has at most 1,024 entries. A new item is then known to be new without RocksDB.

## What signed contexts and travelling receipts cost a node

They add no signature. In a sync that no revocation concerns, 143 of a device's 272 listings carry a context. Making contexts cost 1.3 ms, in a run with real clients, and costs 0.2 in answers now.
In all, answers' receipts then took 1.9 ms: 0.6 for contexts and looking up unproved ids, 0.5 for joining ids, and 0.8 for hashing. A node has since stopped building each as a message, which was not measured alone.

## A restart

`bench restart --store server --changes 1000000` on two busy cores. Two pairs finished, and three more ran out of time at both commits. Much besides these changes lies between the commits.

| | a32073fe | About 459f47b1 |
| --- | --: | --: |
| Opening, ms | 1,213; 2,614 | 1,590; 2,417 |
| Voting, ms | 2,484; 4,507 | 2,482; 3,991 |
| First sync, ms | 197; 312 | **369; 587** |
| Memory once open, MB | 184; 189 | 188; 184 |
| Peak memory, MB | 229; 229 | **250; 242** |

The two worse rows were [traced later](node-cpu.md#a-restart).

## What failed, and wrong guesses

| Idea | Result |
| --- | --- |
| The optimizing compiler for `MessageDigest` and `Scratch.hashInto` | Nothing: hashing stayed at 10% of a replay of `port-dense.json`. Of 3.3 ms there, 2.4 are the processor's SHA instructions. |
| Removing streams, sets and clones one by one | About 1 ms for each batch of ten, which is within the noise. |
| Replaying while a compiler ran on the same cores | The nodes fell behind the tape, and 7% of listings diverged. Those are the two runs marked overloaded. |

## What is left

Of the 146 ms, our Java is 38 and protobuf 15. TLS and sockets take 22, signatures, keys and signing 17, hashing 6.5, sleeping and waking 5.5, segments and fsyncs 5.4, and RocksDB 4.6.

Our Java has no peak: when it was 57 ms, only one method had more than 1. Even `Reply.read`, which reads five fields, takes over a microsecond, which fits the study's finding that cold caches set the price.
So what remains falls with the number of frames, asks and bodies, or with a node that is busier. These parts of the prototype were not built, and their gains are estimates from the profile:

| Not built | At most, ms |
| --- | --: |
| Reading requests in place, and forwarding their bytes | 5 |
| Writing listings and bodies without their messages | 4 |
| Leases, watchers and members in the space's own object | 2 |
| One signature for a round's receipts | 2 |
