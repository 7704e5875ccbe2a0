# A tablet's CPU in the port sync

**Problem.** In `busy-small.json` a device cost 735 to 758 ms of CPU at a32073fe, and 930 ms once receipts, sentence
conflicts and attachment headers had been added. The peak then needed more cores than the devices have, leases ran out, and p99
was 20 s. Those figures are from earlier runs, not from this work.

## Method

`busy-small.json` was cut to 3 servers, 120 devices (60 returning, 1 new, 14 live), 48 shared spaces, 1,500 documents and 13,500 changes
of history, with no faults. It ran on four cores of a busy machine, with async-profiler on the devices' process. Figures are
sampled milliseconds for each arriving device, from one run each. The samples add up to only about 0.7 of the process's CPU, so read
them as proportions. The compilers took another 270 to 330, which a larger run spreads thinner.

| Change | The part that it concerns | Before | After |
| --- | --- | --: | --: |
| Ask a document what it shows only before a download of over 2 MB (d3c0c7ac) | All merging of documents | 298 | 157 |
| A snapshot's review stops at the first conflict | `Settlements.isRepaired` | 25 | 2 |
| A line is found from blocks of 4 changes, not 32 | `Ancestry.lineOf` | 30 | 10 |
| Conscrypt checks signatures | `PublicKey.signed` | 154 | 95 |
| At sea, seal only what the shipmate may have (57336e4e), switched off and on afterwards | `PublicKey.signed` | 107 | 95 |
| All of them but the last | Everything but the compilers | 755 | 458 |

The second to fourth changes were in one run, and the second and third overlap. The first run also lacked a cache of text reviews
that the second had. The last had other work on the store too.

**The regression was not where we guessed.** We suspected the receipts that travel with each answer. Keeping them costs 10 to 15 ms,
under 3%, and a read with no news gets none. They cannot be left to syncs that a revocation concerns, since a tablet needs them
before it can know of one. So they stay as they are.

The cause was that a sync merged every document with a new photo, to learn whether the photo was still shown: 236 ms, partly under the
lease. A third of that came back, since the simulated inspector reads the busiest report next. A merge costs more than a few small files, so
now only a larger download is worth the question. The price is up to 2 MB for each document and round that may be fetched in vain.

**Late sealing** cut the items that the servers signed receipts for from 309 a device to 251, and a returning device's download from 3.24 MB to 3.16.
Its effect on server CPU was lost in this machine's noise: 185 ms without it, and 200 with it. In a fleet this small, shipmates share a third of
their spaces, so it should gain more at full size.

## The whole workload

`busy-small.json` with seed 7141, on a quiet 32-core AMD EPYC VM, one run each and no violation. The servers had changed too.

| | Device CPU, ms | First sync, p99, s | Second sync, p99, s | Waiting for a core, p99, s |
| --- | --: | --: | --: | --: |
| a32073fe | 747 | 7.4 | 4.8 | 2.8 |
| With all the changes here | 613 | 2.2 | 1.0 | 0.5 |

That is 0.82, so **the goal of 0.6 is missed**. Of the 458 ms in the last profile, the store has 123, signatures 95, text reviews 55, and
the simulated links about 30.

## A cold tablet

**The goal of 0.6 is missed here too, and nothing was changed for it.** A fresh JVM on two cores syncs 2,000 changes up and 15,000 down, in three spaces.
The compilers take 45% of its CPU, and loading and linking classes 22%; the process links 900 lambdas in all. No method of ours takes 4%. So we tried the JVM's options,
in three alternating runs on the quiet machine. Figures are the process's CPU, in seconds; the command's include about 1.2 s for starting and unlocking.

| | a32073fe | Now |
| --- | --- | --- |
| The library's sync | 1.65, 1.69, 1.74 | 2.00, 1.67, 2.05 |
| With an archive of classes | 1.55, 1.49, 1.24 | 1.36, 1.36, 1.57 |
| With `-XX:TieredStopAtLevel=1` | 1.21, 1.41, 1.26 | 1.37, 1.40, 1.26 |
| With both | 0.90, 1.01, 0.81 | 0.94, 0.97, 1.05 |
| With the archive, and the optimizing compiler kept to cryptography | 1.14, 0.99, 1.06 | 1.17, 1.18, 1.12 |
| `blindrelay sync`, which has an archive | 2.42, 2.65, 2.72 | 2.70, 2.51, 2.51 |
| With `-XX:TieredStopAtLevel=1` | 1.65, 1.94, 1.73 | 1.94, 1.85, 1.85 |
| With the optimizing compiler kept to cryptography | 2.15, 2.26, 2.21 | 2.43, 2.31, 2.37 |

A library cannot choose its JVM's options. The command could, but only the optimizing compiler uses the processor's AES and SHA-256 instructions, which a
sync of a voyage's photos needs; we did not time that case. Keeping that compiler to cryptography gains 8%, and no wall time. The next thing to try is Conscrypt for the store's AES-GCM and for hashing,
which would let the command stop at the quick compiler.

## Not done

- **Leaving the review out of local snapshots** would save another 50 ms here. But the app asks for a report's conflicts whenever it opens one,
  so only the benchmark would gain, and a long text would be reviewed again at every load.
- **The store** takes 120 ms, with no single large cost. A device ends with 14,000 index rows for 1,500 items, half of them mirrors.
  Fewer rows would change the stored format.
- Remembering membership between pushes removes a scan that took 5 to 8 ms. It was changed, and not measured again.
