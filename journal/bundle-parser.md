# A parser with no object for each change

**Problem.** To learn a bundle's id, the parser made a `Change`, two lists, a hash and three arrays for each change, and an object for
each node of the tree. A replica then dropped them all. So did a device, for every document that nobody opened.

**Now** `BundleParser` stands on one change at a time, knows its fields as offsets, and writes the ids end to end in one array. The
bundle keeps that array, so making the changes later hashes nothing again. It is still the only parser: reading one document and
reading all of them move the same cursor.

A bundle of 2,000 changes to 80 documents. Both parsers shared one core of a busy AMD EPYC VM, on three different cores:

| Quick compiler, BoringSSL's SHA-256 | µs a change | Bytes allocated a change, with the JDK's SHA-256 |
| --- | --- | --: |
| 96df573 | 2.36, 2.23, 2.28 | 352 |
| Now | 1.57, 1.48, 1.50 | 71 |

The 71 bytes are the ids and the tree's levels, in a dozen arrays. Buffers kept for each thread would save them, but a device would then hash
twice. [The compiler](optimizing-compiler.md) takes the time on to 0.85 µs.

Two readers on the device would have undone the gain, since they walked every arriving bundle's changes. The cache of bundles now estimates
its size from the counts, and the sampling for snapshots looks at the array of ids.

## The same bytes, the same ids

Both parsers ran in one process, 96df573's from its own jar, on three million inputs. A generator wrote bundles that break each rule now and then,
at the limits too (64 dependencies, 192 KiB, nonces that wrap), and a third were then mutated. Mutation alone would hardly ever spell out a dependency that has a short form.
For each input we compared the verdict, the id, needs, documents, every change, every Merkle path, and the reading of one document alone.

1,630,672 were accepted, and none differed. Each rule for a change refused at least 569 inputs of the first million. For 46 refused inputs the message differed,
as can happen when an input breaks two rules.

## Signatures

- **A key's validation** costs as much as a check, about 70 µs each at best. A verifier now remembers 16,384 keys in place of 2,048, and can be given a
  lasting memory, in which case a known key is only decoded. Validation cannot be left out: BouncyCastle's equation clears the
  cofactor, so it alone would accept keys that are refused today.
- **A device's certificate** is remembered like an administrator's, which saves one check at each later hello to the same node.
  Neither cache's gain was measured in a storm.
- **Not built:** checking a batch at once, which BouncyCastle does not offer, and checking only the last bundle of an author's chain. An id does not
  cover its signature, so a device would relay signatures that it had not checked.

## What was left

A node's profile in a storm of 320 devices, before the change of compiler: parsing and hashing bundles 9%, signatures 6%, protobuf 6%, the collector 2%, and compiling 15%.
We had expected something to gain in `SpaceAccess`, `Decoder` and `LogTail`. They were 0.8, 0.6 and 0.3%, and were left alone.

## A second pass

With a real history, parsing was 8% of a node and signatures 8%. Four processes shared each of three busy cores, parsing a bundle of 700
changes in bursts of 12 and checking its signature. Thread CPU, in µs:

| | A change | A signature check | A key's validation |
| --- | --- | --- | --- |
| Before | 0.56, 0.80, 1.01 | 125, 195, 229 | 105, 158, 176 |
| **A burst keeps the start of what is hashed; one-byte numbers skip the loop** | 0.52, 0.71, 0.93 | 123, 188, 232 | 106, 161, 177 |
| **And the optimizing compiler for doubling and adding points, and for reducing scalars** | 0.52, 0.71, 0.93 | 110, 171, 214 | 92, 139, 155 |
| Before, with that compiler for the field's additions and for reducing scalars | 0.56, 0.81, 1.01 | 112, 177, 214 | 95, 143, 159 |

Each kept step takes off about a tenth. The second adds 4 to 22% to the time spent compiling. In another set, that compiler for all of `format` and
the curve took off 15 to 18%, but compiled five times as long. Half of what is left of parsing is SHA-256's own instructions.
