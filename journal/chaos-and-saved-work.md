# What chaos missed about saved work

## The problem

The fault report has three ways to lose saved work that `chaos` had passed over tens of thousands of syncs:

1. The whole cluster is rolled back and its partitions move. A tablet stays "up to date" with an edit that no server has.
2. A removal reaches the cluster without a bundle that it keeps, and the author's earlier, acked work vanishes.
3. A demotion by an administrator who has not synced hides acked work.

It never drew the first or the third. Worse, its checker excused any hidden change whose author had ever been removed,
and the guests are removed all the time.

## The checks

`KEPT` replaces that excuse with a rule that needs only the record. A removal may hold a change only if the administrator
lacked it and the author did not yet know of the removal; a demotion, only if it also had no ack. `HELD` asks a document that
hides anything to say so. A warning used to excuse a reading from the comparison of states. One about held edits does not,
or most readings would now go unjudged.

A rollback of everything breaks P1 and P4 by design, so it cannot be mixed with the other faults. It comes after the
final audit, and `HEALING` judges that part of the record alone.

## Against the released code

We applied these changes of `chaos` to a copy of 96df573, and changed nothing else. The two columns of hidden edits come
from a script that sorts the record's `KEPT` failures by cause. Each row is one run.

| Load | Run | Rollback | Edits hidden by a removal that kept them | By a demotion after their ack |
| --- | --- | --- | --: | --: |
| First try | `--moves --nodes 4 --faults 6 --seed 1` | **Missed** | 23 | 2 |
| Travellers with one space each | The same | Caught | 2 | **0** |
| | The same, seed 2 | Caught | 28 | **0** |
| Demotions are staged too | `--faults 12 --seed 1` | Not drawn | 7 | 19 |
| | Seed 2 | Not drawn | 8 | 2 |
| | Seed 3 | Not drawn | 16 | 9 |

`HELD` failed in all six. One run also broke `P3`: two devices with the same changes of a document showed different states.

Two guesses were wrong.

- **Any device would do for the rollback.** We first used two of the crew, and both noticed the loss at once. By our reading of the released
  code, it misses the loss only if the sync ends in its first round, since a second round sees the lengths differ. The crew have
  three large spaces besides. Devices with one space each showed it.
- **Random demotions would be enough.** A short run drew 5 to 11, and only one run of three had an acked edit that the
  administrator lacked. So that order of events is now staged, as the broken upload is.

## Against the mended code

With the three faults mended, on top of 72a6c73, each of these ran once and had no violation.

| `blindrelay chaos` | Changes | Removals | Demotions | Readings judged by `KEPT` and `HELD` |
| --- | --: | --: | --: | --: |
| `--moves --nodes 4 --faults 6 --seed 1` | 1,822 | 26 | 6 | 1,459 |
| `--extras --faults 24 --seed 2` | 5,121 | 57 | 20 | 4,181 |
| `--faults 24 --seed 3` | 5,085 | 59 | 26 | 3,550 |

Just before, when documents did not yet tell of held edits, the same three failed `HELD` and nothing else.
