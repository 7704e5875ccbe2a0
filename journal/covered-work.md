# Admitted work that was covered unseen

[access-check.md](access-check.md) ended with a silent loss. A shipmate attaches a photo after an
inspector's edit, the edit is then held, and the shipmate, who sees `{}`, saves a list of their own.
That save follows the held edit, so it clears it. The mark of [hidden-edits.md](hidden-edits.md) saved
only single values. A stored change must keep its value, so the rest has to become a conflict.

| Option | Verdict |
| --- | --- |
| Write a new container with a keep, which clears nothing | Argued only. Both lists would show, but it does nothing for a removal. |
| Name every write that the author saw inside what they cleared | Argued only. A typed note has a write for each key. |
| Note in the state what a marked edit clears | Argued only. A concurrent removal may have cleared it first, so the state would depend on the order. |
| **Name the held changes in the mark, and rebuild the value from the history** | Chosen. |

Held changes are named as runs of one author's consecutive depths, so a thousand keystrokes in a row
take one word. The state keeps only the union of the runs, which no order changes, and a snapshot
without any has the bytes that it had. A document with runs reads its history once after loading, when
conflicts are first listed. Once something is admitted, it also replays each covered place a few times
for each listing. We did not measure that.

There is a conflict if the place differed with and without the admitted changes, until someone who
could see them writes there.

Removing an attachment covers a held file that had replaced it. Keeping that file listed would make the two
versions disagree, so a `removed` conflict offers it by name, and choosing it attaches it again.

## What we had wrong

For text we first looked only for a range that erased more than its author saw. The test for it failed,
since a range over a string's first characters leaves what was typed between them. That showed a worse
case: a held 9 and a later 8 in place of one 7 both stay, and are not concurrent, so nothing clashes.
Text is now compared by words, in three versions.

## Tests

In `SeenMarkTest`, 12 of the 14 scripted cases fail without the new marks. The other two passed before.
5,000 random histories gave the same value with and without marks, and the same conflicts in another
order and through a snapshot. Random choices settled all of them.

## In the simulation

At first its check read only values, so it would have called such work lost, and its workload made each
attachment follow a marked edit to keep the case out. Now an edit also counts as shown if a conflict
offers its mark at the mark's own place, in a space that has had a removal. Its entry in a list must
be shown or offered too, which is new, and members must end with the same offers.

Dropping the workaround reached nothing. Each further step is 800 seeds:

| Workload | Admissions | Reads in which an edit was only in a conflict |
| --- | --: | --: |
| Attachments on their own, and marks in seven groups that an edit can cover | 33 | 0 |
| Also removals just after a shipmate has built on an edit | 42 | 45 |
| Also admitting all held work in the calm | 168 | 71 |

We also tried making that removal's two edits use one group. In 600 seeds it gave 44 such reads against
86, which is mostly chance, since a few seeds give them all. We left it out.

Seeds 1 to 4,000, and 400 with moves, passed, with 298 such reads. The product had no fault to mend.
With the conflict left out (`covered-work-not-offered.patch`), seed 247 failed.

## Left open

Version 0.1 writes no marks.
