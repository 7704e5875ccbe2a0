# A native verifier first

**Problem.** Checking signatures was the largest single cost of a node: 25 of 179 ms a device in the
[replay](flat-data-path.md#how-it-was-measured). Libraries disagree on which Ed25519 signatures are valid, and a node and a device that
disagree would split a space. So there had been one verifier, BouncyCastle, and [shard-caches.md](shard-caches.md) had declined a second for under 2%.

## Why the valid set stays the same

BouncyCastle still validates each key, and refuses any that lacks full order. It then accepts a signature if S is reduced, R is a canonical encoding, and
[8][S]B = [8]R + [8][k]A. BoringSSL accepts if S is reduced, and R's bytes are the encoding of [S]B - [k]A. That makes R canonical, and
the equation true without the factor 8, so also with it. Its yes is therefore taken. After its no, BouncyCastle decides.

`NativeVerifierTest` makes 1,350 signatures with an R of small or mixed order, an R that is not canonical, an S that is not reduced, or a flipped bit. A node must give BouncyCastle's verdict on each.
A bad signature now costs two checks.

## Options

One replay each, in ms a device. The machine's speed varied, so parsing and hashing, which did not change, stands beside them.

| Asked first | Checks | Signing | Parsing and hashing |
| --- | --: | --: | --: |
| BouncyCastle alone | 26.7 | 5.3 | 8.0 |
| **BoringSSL, through Conscrypt** | 18.6 | 5.5 | 8.1 |
| AWS-LC, through Amazon Corretto Crypto Provider 2.5.0 | 13.7 | 4.8 | 8.2 |

BoringSSL was chosen, since every node loads it already. AWS-LC would save 5.6 ms more here, and an estimated 3.5 now that tablets bring fewer bundles.
It costs a library of 9.6 MB, unpacked at each start, and 130 ms of CPU to load. Its jars for x86-64 and ARM64 are separate, and only the first was tried.

**Later it was taken after all,** for signing too, once [devices](subgroup-check.md) had brought it into the jars. Side by side in [one replay](node-cpu.md) it saved 2.4 of 96.8 ms, and cost 0.2 s of CPU at the start.
Where it cannot be loaded, as on ARM64, a node uses BoringSSL. The argument above holds for both, and the test asks each.
