# pennant-2: only the first of a queue of increments counted once

**Found** by the tester of the local API, feeds and imports. +1 and +10, made again after a restore, gave 21.

**Cause, fix and tests.** Those of [pennant-1](pennant-1-the-successors-of-twins-counted-twice.md).

Only changes that increment are noted as twins, so one that followed another kind of repeated write still counted twice. A restored device now [refuses that other write](signal-10-a-retry-counted-twice-after-a-restore.md) until it has synced.
