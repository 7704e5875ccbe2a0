# The CPU of a cold `sync`

**Problem.** A port sync costs a fresh JVM about 2.5 s of CPU, and a warm one 0.13 s. The goal is 0.6 of that. [The first attempt](tablet-cpu.md#a-cold-tablet) changed nothing, since only the optimizing compiler
has the processor's AES and SHA-256 instructions.

The case is `blindrelay sync` on two cores, with 2,000 changes up and 15,000 down in three spaces. Figures are the process's CPU in seconds.

## Options

Three alternating runs at 9ef06453, on a quiet AMD EPYC VM, without the launcher's own 0.1 s.

| | CPU |
| --- | --- |
| As it was | 2.51, 2.55, 2.33 |
| An archive of classes made by that very sync | 2.23, 2.53, 2.21 |
| That archive, and the optimizing compiler's thresholds 40 times higher | 2.04, 1.78, 1.83 |
| That archive, and that compiler kept to the ciphers, [as on a node](optimizing-compiler.md) | 2.00, 1.73, 1.75 |
| That archive, and the quick compiler alone | 1.48, 1.79, 1.63 |
| The same with thresholds four times higher | 1.56, 1.63, 1.59 |
| The same with less inlining | 1.62, 1.45, 1.49 |
| The same with a smaller heap in huge pages | 1.40, 1.44, 1.40 |
| The usual archive, and the quick compiler alone | 1.60, 1.66, 1.60 |

We expected most from the archive, since the device's jar cannot rehearse a sync with a cluster, and so links 400 lambdas at each run. A perfect archive gains about 0.06 s: an archived lambda must still be linked.
Picocli's classes are too old to be archived, and raising their version gained 0.04.

## The choice

`sync` runs with the quick compiler alone, and in huge pages where a program must ask for those. It puts Conscrypt first among the providers, as Android does, so that AES and SHA-256 are native.
These are medians on a busy machine, of four alternating runs for the first column and two for the others, with the wall time in brackets.

| | The port sync | 200 MB of photos | 300,000 changes, with their snapshots |
| --- | --: | --: | --: |
| As it was | 2.85 (1.65) | 3.87 (2.58) | 8.65 (5.66) |
| The quick compiler, in huge pages | 1.92 (1.46) | | |
| **The same with Conscrypt first** | 1.48 (1.03) | 2.83 (2.19) | 6.55 (**6.13**) |
| Conscrypt first, with higher thresholds for the optimizing compiler | 1.81 (1.32) | 2.58 (2.11) | 7.59 (8.35) |

The price is a little wall time in a long first download, and probably more where cores are idle. Where Conscrypt does not load, the ciphers are now slow; that was not timed.

## Against a32073fe

Five alternating runs, through each release's launcher, on two cores of a machine at a load of 50.

| | a32073fe | 1eba4ec4 | Ratio |
| --- | --- | --- | --: |
| `blindrelay sync` | 2.34, 2.66, 2.63, 2.66, 2.48 | 1.48, 1.62, 1.96, 1.97, 1.61 | 0.62 |
| The library's first `sync()`, with no archive and both compilers | 1.50, 1.51, 1.65, 1.73, 1.61 | 1.61, 1.84, 1.73, 1.69, 1.41 | **1.05** |

**The library gained nothing**, since it cannot choose its JVM's options. Of what the command has left, compiling is a third, snapshots a seventh, linking lambdas a tenth, and stretching the passphrase a tenth.
Turning lambdas into classes at build time, as Android's tools do, is the one step that would help both. It came next.

## Lambdas, Gson and records

A profile of the library's first sync showed 427 lambdas of ours, each made by the JVM as it was first reached. Linking them took 8% of the samples, and the code that does so was the largest part of what the quick compiler compiled.

| Change | Its own gain, on a busy machine |
| --- | --- |
| The build turns lambdas into classes | In five alternating runs, the medians fell from 1.48 to 1.25 s for the library, and from 1.57 to 1.29 s for the command. |
| The cluster map is read with `JsonReader`, not by reflection | Reading it fell from 60 to 14 ms in one pair of profiles. |
| A sync calls no record's generated `equals` or `hashCode` | Linking those took 34 ms. Most of that falls on whichever comes first: with one left, it still took 19. |

We knew of no tool on Maven Central that desugars Java 17's classes and leaves the rest alone, so `Desugarer` does it with ASM. It rewrites the three jars only.
**The library's own artifacts do not get that gain, and neither does an Android app,** whose build already does the same, for records too. Only the second change helps there.

These are three alternating runs on two cores of a quiet AMD EPYC VM, each the median of three syncs. The host kept the second run of the new code waiting for 19 s, and no other for over 2.

| | a32073fe | With all three | Ratio |
| --- | --- | --- | --: |
| `blindrelay sync` | 2.60, 2.50, 2.65 | 1.29, 1.76, 1.37 | 0.53 |
| The library's first `sync()`, from `blindrelay.jar` | 1.52, 1.58, 1.61 | 1.29, 1.73, 1.33 | **0.84** |
| The same with its lambdas, as in its own artifacts | 1.56, 1.69, 1.70 | 1.55, 1.97, 1.68 | **0.99** |

So the command meets the goal, and **the library misses it.** Of what it has left, the JVM's compilers take 42%, loading and linking classes 16%, the JDK's TLS 11%, and its ciphers and hashes 9%; the last three overlap.
A library controls little of that, and Android has other costs there. No Android device was timed.
