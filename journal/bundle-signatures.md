# Why changes are signed in bundles

## The problem

Every change that a server or another device sees must be signed by its author. The textbook way
gives each change a signature. The project's starting measurements (MEASUREMENTS.md) suggested that
this would decide the cost of the whole system: BouncyCastle verifies an Ed25519 signature in 91 µs,
while hashing and decrypting a small change take about 0.5 µs together. A returning tablet brings
2,000 changes, and three replicas and every shipmate check them.

## The options

1. **A signature for each change.** Simple, and each change stands alone.
2. **A faster verifier.** The best native one in those measurements takes 41 µs, a factor of two.
   The libraries also disagree on which signatures are valid, and all nodes and devices must agree.
   Not built.
3. **One signature over a run of changes, hashed in sequence.** As cheap as 4, but proving one change
   then takes the rest of its run, which belongs to other documents. Not built.
4. **One signature over the Merkle root of a bundle.** A change is proved by that signature and its
   path. The bundle also becomes the unit that is indexed, acked and reconciled.

Option 1 is option 4 with a limit of one change, and that setting is kept
(`DeviceOptions.withBundleLimit`), so the two are compared on the same code.

## The measurement

`blindrelay bench relay --warm-up 5 --bundle-limit N` at commit 6630f25, on an otherwise idle
32-core AMD EPYC VM with JDK 17: 2,000 edits, three servers on two cores, every value checked. Each
row is the median of three runs of five devices, after five warm-up devices. The default row is the
median of three such invocations, and the others are of one.

A limit of one multiplies both the signatures and the stored items by 2,000. To tell their costs
apart, one row is from a throw-away build in which `Verifier.checkSignature` skipped the check. That
one-line change was never committed.

| Changes in a bundle | Bundles | Upload, ms | Download, ms | Server CPU up, ms | down, ms | Wire bytes a change, up / down |
| --- | --: | --: | --: | --: | --: | --: |
| 1 | 2,000 | 806 | 478 | 1,451 | 259 | 667 / 484 |
| 1, signatures not checked | 2,000 | 390 | 199 | 726 | 178 | 674 / 484 |
| 20 | 100 | 172 | 141 | 392 | 231 | 129 / 120 |
| As many as fit (default) | 1 | 63 | 62 | 119 | 143 | 54 / 55 |

Of what a limit of one adds to the default:

| | Added | By checking signatures | By handling each change as an item |
| --- | --: | --: | --: |
| Server CPU for the upload | 1,333 ms | 726 ms (54%) | 607 ms (46%) |
| Upload time | 743 ms | 416 ms | 327 ms |
| Download time | 416 ms | 279 ms | 137 ms |
| Bytes a change, up | 613 | 64 (the signature) | 549 |

"As an item" is all that remains: index and log rows, headers, offers and receipts. The split has a
cross-check: 726 ms over 6,000 verifications is 121 µs each, and the device's 279 ms over 2,000 is
139 µs, both near the library's 91 µs.

Read the table with three cautions.

- After five devices the server JVMs are still warming up. That hides part of the gap: after 300
  devices the default's upload costs the servers under a third as much
  (see [the current figures](measurements/relay-benchmark.md)). The limit of one was not run that long.
- It is noisy. The worst run at a limit of one took 1,877 ms of CPU. Servers check no bundle's
  signature in a download, so the difference between 259 and 178 ms is not theirs.
- A full bundle is sealed when the next edit is committed. At a limit of one the signing therefore
  happens before the timed upload, and is in none of these figures.

## The decision

Bundles. One signature for each change costs twelve times the server CPU and twelve times the bytes.

Signatures were the reason for bundling, but they turn out to be only about half of the saving in
CPU and a tenth of it in bytes. A verifier that cost nothing would still leave the textbook scheme
six times dearer, so option 2 could not have closed the gap.

The price is that a change is unsigned until it is sealed, and in that time exists only in its
author's encrypted store. A change exported alone also carries a header and a Merkle path. And a
device that syncs after every edit makes bundles of one, and gains nothing.
