# pennant-2: only the first of a queue of increments counted once (partly fixed)

**Found** by the tester of the local API, feeds and imports. +1 and +10, made again after a restore, gave 21.

**Cause, fix and tests.** Those of [pennant-1](pennant-1-the-successors-of-twins-counted-twice.md).

**What is left.** Only changes that increment are noted as twins. An increment that follows another kind of repeated write still counts twice, with no conflict.
